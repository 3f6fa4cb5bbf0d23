# The last check of release 0.6

A model that had written none of the product recorded what clients sent and got back while nodes failed, and checked it against the promises.
It did so on builds from `dcc6d2c3` to `85c00ebc`, again on `215ba878`, and in a short form on `7d818f1b`, which has three more fixes of the splitter. **No check saw a loss, a wrong answer or a crash.**
It extended [the history checker](history-checker.md) with scripts that are not in the repository. All nodes ran on one machine, mostly at a load of 40 to 140 on 32 cores.

## Promises, and how each was checked

| promise | check |
|---|---|
| an acknowledged batch survives, whole and once; a refused one never appears; an unknown one is whole or absent | every get, scan, count, head and job is compared with its snapshot, rebuilt from what was sent |
| a job is CPython's on one snapshot, for each of several users | CPython runs it on that snapshot |
| reads never go back | each call against all that ended before it, half of them over bare HTTP |
| missing data is an error that names its cause; a failure costs only time | only documented errors, no late call, no node that stops by itself, and all copies back after healing |
| updates, tags, purges, retention, rights, backups and restores are made once, and hold | clients with tables of their own, some of which lose replies |
| a large save is whole or absent | a node is killed, stopped, paused or wiped as soon as its count of staged pages rises. So is the driver's node, the leader or another |
| `give-up-ranges` takes only the keys that it prints, and no write that was sent after the loss | three nodes lose their disks amid writes, deletes and purges. Every key is checked, and after a purge every file is searched |
| a zone is lost and comes back, and nothing is refused | 24 nodes in zones of eight, of which one is away for 10 to 20 s. No call of the Python client may miss its 9 s |
| the upgrade from 0.5 keeps everything | the history goes on across it, with 0.5's clients. Its folders, tags, tokens, backups and README example are compared |
| a backup to S3 reads old pages once a week | the command's clock is moved on, and a stand-in's pages rot behind their ETags. That includes an encrypted place, and a killed, failed, partial or tagged backup on the day |
| a running node keeps its own runner | 0.5's runner and program are installed beside it, and the runner is removed |

The history runs had TLS, three zones and a network namespace for each node. Their 37 kinds of fault kill, stop, pause, slow, cut off, reboot, drain, wipe, roll back or damage a node, the leader, a relay or a zone.

## Counts

| | earlier builds | `215ba878` | `7d818f1b` |
|---|--:|--:|--:|
| history runs, on 5 nodes and on 12 to 24 in cells | 10 | 4 | 3 |
| calls | 78,449 | 27,171 | 9,346 |
| acknowledged batches | 16,883 | 5,772 | 1,983 |
| exact reads / jobs among them | 36,031 / 7,365 | 12,284 / 2,587 | 4,339 / 952 |
| faults | 173 | 75 | 25 |
| saves that were struck while they staged, all acknowledged and whole | 89 | 58 | 26 |
| give-ups amid purges / intervals emptied | 20 / 87 | 5 / 9 | 2 / 4 |
| violations | 0 | 0 | 0 |

On `215ba878`, at least 1,168 wide writes went unvouched, and the longest time without an acknowledgement was 8 s.
The upgrade passed its 32 checks, the backups their 66 and the runners their 24. In 8 cases 0.5 was started on this release's folders: it served nothing, and harmed nothing.
On `7d818f1b` the upgrade of 12 nodes, the backups and the runners passed again, and the tarball, the wheel and the unpacked .deb each ran a job outside the checkout.

The release's source is `fc5fcd20`, with two fixes more. Their author ran the tester's short form on it, unchanged but for the seed: 13,699 calls under 24 faults, 19 saves struck while they staged, 2 give-ups, the upgrade, the backups and the runners, with no violation.
The same 51 of 55 scripts passed.

**Planted errors.** Each history was checked again with a lost record, a stale read and a changed answer, and each was caught. The checks of saves and give-ups caught a record that was taken away.

## The scripts of earlier bugs

Of 372, 362 passed on `215ba878` at the first try. One more needs release 0.3, and was not run.
On `7d818f1b` only 55 quick ones about the store were run: 51 passed, and the rest are two known issues and two stale set-ups.

| did not pass | why |
|---|---|
| 2 | the known issues loss-14 and promise-200 |
| 1 | no bug: CPython's order of a set of strings |
| 4 | stale set-ups: a moved page, `vars` of a returned record, a table before any seed has joined, and an unread manifest. The first three pass once adapted |
| 1 | a slow leader: [hang-1782](bugs/hang-1782-gets-wait-beside-a-slow-link.md). It had passed earlier, by chance |
| 1 | an overload, in which 9 of 40 jobs finished where 10 must. It times itself first, and the machine's load changed. Run once more, 12 finished |
| 1 | a long job under restarts, whose set-up failed because the job was too quick. Run once more, it passed |

In the first check, three others failed. A job took 2.03 s against a limit of 2 at a load of 130, and 0.3 s on quiet cores. One script was started with SIGINT ignored. In one, scikit-learn's threads spun for ten minutes. All three passed on `215ba878`.

## Finds

- [promise-1780](bugs/promise-1780-a-client-never-learnt-of-an-environment.md): a client that only ran jobs never learnt of a new environment. It is fixed, but for [promise-1781](bugs/promise-1781-a-job-after-an-environment-has-gone.md).
- hang-1782, above, which is open.

## Wrong guesses

- Ranges without a majority while one zone was down looked like bad placement. A zone of four nodes is replaced like any nodes, and the next zone had been struck before the copies were spread again. Later runs waited for `status`, and had zones of eight.
- Two time-outs seemed to fall in a zone's loss. They were jobs that hoard memory on purpose.

## Not covered

Separate machines, real power cuts, full disks and wrong clocks under the recorder, a real S3 or Kafka, sign-on, an upgrade without stopping, a zone that is away for minutes, and cells of more than six nodes.
