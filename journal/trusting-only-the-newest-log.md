# Trusting only the newest log

## The problem

`trust-disks` [rolled a cluster back](bugs/loss-1919-trust-disks-elected-former-voters.md) to the time when two of its seeds had lost their votes. It runs when there is no leader and some disks are empty, so nobody can say who the members are, and a new node does not even know which protocol is in force.

## Finding the members

| source | finds the voters when |
|---|---|
| seats in the logs that answer | some former voter's log overlaps with the next membership |
| the voters in each landmark | a seed has run since the change, member or not |
| whoever has lately asked a node for a vote or for testimony | all seeds are empty or never came back. Real members ask their seeds, so the seeds know where they are |
| the layout's list of nodes | not used: it is in the log's state, and is a thousand calls |

The survey takes the closure of the first three, in one pipeline, so silent nodes cost one timeout in all. It was two. It uses only calls that 0.6 has.

## Keeping a worse log from being elected

Trusting only the right nodes is not enough, which I saw late. Three empty members are a majority of the former voters too, and vote for anybody. A former voter that never came back has an old landmark, and stands.

| option | verdict |
|---|---|
| trust the best log first | needed, as it cannot stand while behind its own landmark. But a trial gives up on a silent voter after 200 ms, and a former voter does not even ask it |
| the best log takes over as the only voter, as in a cluster of two | needs no new field and no trusted majority. But run during an ordinary election it would fork the log, and for a while writes would be on one or two logs |
| each member surveys for itself when it is trusted | one that misses the best log in a pause elects a worse one |
| **the call names the best log's end, which becomes the member's floor** | chosen. The floor is stored, so it outlasts a restart, and elections keep their quorums |

The field needs protocol 7. A rebooted node learnt that only by applying entries, which takes a leader, so it now reads the last command in its file as it starts. While 6 is in force, the command refuses if a former voter that answers could win.

A member that is behind its mark, or cannot read its file, cannot say where its log ends. It is trusted first and alone, and the survey is taken again.

## Silent nodes

0.6 went on with whoever answered. I weighed doing so still if most voters answer with their logs. But one of those may be an old image, and then the silent member has the only copy. The runbook already said to wait for all, so the command now enforces that, and `--gone` names the exceptions, as it does for `give-up-ranges`.

## Dropping a former voter's log

My first plan deleted the log when the landmark's voters leave the node out. That also holds for a learner, and for a moment for one that has just been promoted. So only the leader's word counts: the node asks for a snapshot, as it already did for a purge, and gets one only if it has no seat.

## promise-200 again

After a power cut, three disks of five with two empty ones still wait. The survey changes nothing there: if one of the three has gone back, a write that the empty two and that one had is lost, and every byte that can be read is the same in both cases.
Landmarks are a second old, so they cannot rule it out. What has changed is the remedy: it now loses nothing on a cluster with a past, and says so if any node knows of a later epoch.
