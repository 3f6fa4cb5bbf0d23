# Weaker promises and contradictions in release 0.4

An independent reviewer (a model) compared 0.4's documents with 0.3's, with each other and with the project's aims. This is what became of each point. Ids are of [bugs](bugs/README.md).

## Mended in the product

| point | bug |
|---|---|
| a write could share the fate of a range that was lost a second before | loss-307 |
| one machine could stop the log while it grew | promise-473 |
| a rack as the domain did not tell its machines apart | loss-210 |
| a lone node's audit events went with it | promise-61 |
| damage in an old backup's page showed only at a restore | loss-201 |
| a rule started from a wrong clock on one machine | loss-208 |
| any reader's tag blocked a purge | hole-203 |
| a save in the mode `update` was never refused | loss-212 |
| `/ready` ignored maintenance | promise-536 |
| removing a tag ended running jobs | promise-584 |
| of two shares of a load, either record could win | wrong-570 |
| presplits at once could keep nodes from starting | a part of hang-10 |
| later backups kept purged records | hole-695 |
| `chunkwise run` got no environment | promise-704 |
| a jump of the monotonic clock aged snapshots | promise-746 |
| `txns + []` raised | wrong-535 |
| a model without a sample assumed `float64` | wrong-226 |
| bugs had left the known issues without a fix | loss-10, loss-14 and file-24 to file-26 are back |

## Open bugs

| point | [known issue](../docs/known-issues.md) |
|---|---|
| a new topic can pass for the old | loss-362 |
| a job passes its memory for a moment | hang-14 |
| short scans wait longer under load | hang-524 |
| a lookup can wait under overload | promise-72 |
| some turns of the event loop are long | hang-6, hang-10 |
| small tables say `parallel` | promise-6 |
| more is sequential or refused without an environment | hang-50, hang-newer-sum, promise-50 |
| a package can seed itself in C unseen | promise-703 |
| a job that is mostly in its driver loses its work with that node | hang-745 |
| a record is taken for a header | file-24 |
| 2,000 nodes stall after a leader's loss | under Speed |

## The pages disagreed, and the product was right

The wording is mended for: when a new cluster takes changes; the default of `failure_domain`; the list of limits; which jobs keep their id; the size of a body with packages' values; which files have versions;
which very busy keys are spread; what `parallel` means; which lists come to one node; when `chunkwise.local` has an environment; the client's Pythons; empty text under `--plain`; a save's digest; a purge during maintenance; and a NaN's sign.
The numbers for splitting, credit windows, shares of workers and hot keys are back.

## They stand, as the price of another promise

| weaker than in 0.3 | why |
|---|---|
| a purge, or giving up keys, ends snapshots and kept results; a node that missed one refuses its table; a purge waits for spilled copies | otherwise erased records could be read, or stay |
| a founder waits for a second seed | otherwise it can start a second history |
| writes wait up to 2 s for a save or a delete by prefix; an append is refused if its keys have changed | otherwise a save undoes writes |
| nodes in maintenance keep their ranges on two copies | the operator asks for just that |
| the loader asks more; dates are text | it changed values on a guess |
| `serving` may be null; `Unavailable` may name any range for a job that has read nothing | the node cannot know more |
| a batch of unknown outcome may appear later; reads may ask for old snapshots; `trust-disks` gives up writes | no client can tell a lost reply from a lost request, and the others are asked for |
| a second table's records are no named tuples; packages' values stay what they are in results | CPython's answer is so (by reading) |
| processes are reset between users, where 0.3 never shared one | one for each user is much slower. The promise of isolation stands, and has its tests (by reading) |
| later backups keep deleted records until `--full` or a purge | a later backup adds only what has changed |
| the loader reads `1.085` unasked in a file with commas | it is byte for byte what any program writes for that float |
| Parquet gives a column of decimals one number of places | its type has one scale. The values return equal |
| a range without a majority takes writes for 3 s | an acknowledgement never rests on the range's holders (by reading) |
| the lists of newer Pythons' differences cannot be shown to be whole | that would take proving two interpreters alike. An environment is exact |

## Not settled

- Speed and scale are below the aims. No work on speed was done.
- Everything needs the one log, and only one disk may be lost at a time.
- Two numbers that went from the pages were not checked, so they are not back: the balancer's 1 MiB, and credit's 0.75 s at 1,000 nodes.
