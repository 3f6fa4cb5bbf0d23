# Tags keep only what they see

| option | why not |
|---|---|
| a lease that never ends | stops the retention epoch, so every version written since stays, in every table |
| keep the files that were there at the tag | a split, a move and a repair would each need a second set of layers, and one changed record would keep a whole file |
| **a set of epochs in the layout, which merges respect** | |

A merge keeps a version if the horizon, a later snapshot or a tag sees it. Copies carry those versions along with the rest.

- **A node must know of a tag before it merges past it.** It learns the retention epoch together with the layout, and a tag names only the
  present snapshot, which is above any retention epoch so far. Tagging an older snapshot would have needed a round to every node.
- **A copy must not be read at a tag that its source had already forgotten.** The copier waits until its own layout is as new as the source's.
- **Old versions used to mean that a rewrite was due.** Under a tag they never go, so a replica would be rewritten for ever. The manifest now records
  the horizon and the tags of the last bottom merge (`VersionSweep`). Another is due only when one of those changes.
- **A tag's end goes by a time that most members have reached,** as an expiry does, so one wrong clock removes none. That was [not enough](bugs/loss-1930-a-tag-dated-by-a-slow-clock.md) for a clock that is slow when the tag is made.
