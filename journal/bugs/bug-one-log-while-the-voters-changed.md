# On two nodes, a write was acknowledged on one log while the voters changed

**Found by** an independent tester (a model), who reviewed the wait for the second log.

**How it showed.** The link between two nodes broke while the voter was drained, or while a third node joined. One disk was then lost, and after `trust-disks`
up to 24 acknowledged writes were gone.

**Causes.**

- The wait ended as soon as the log had two voters, which is when the learner's promotion is appended, whether or not the learner hears of it. It also ended
  when the voter stopped leading, which that promotion brings about.
- A vote moved in two entries: the old voter's seat went, and then came back as a learner's. In between, the new voter had no learner to wait for.

**Fix.** A change waits until another member, voter or not, has synced it. If the leader is deposed first, it waits for an entry of a later term. A voter that
stays as a learner is demoted in one entry.

**Tests.** `OldVoters.APromotionThatTheLearnerNeverHearsOfIsNoCopy` and `AVoteMovesBetweenTwoNodesWithoutLeavingOneAlone`.

**Cost.** Such writes now get `OutcomeUnknown` if the link stays down. Clusters with three or more voters wait for nothing new.
