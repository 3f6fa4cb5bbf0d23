# The history check and the simulator left out whole kinds of request and fault

Found by independent testers (models). The check had passed while saves, drops and retention lost data, as its clients never made them.

| left out | now |
|---|---|
| saves, loads, drops and retention with lost replies | the stewards of `tests/history/steward.py`, in `test_changes_are_made_once_under_faults_and_lost_replies` |
| rights, backups, drains and full disks | the keepers of `keeper.py` and two more faults, in `test_rights_and_backups_hold_while_nodes_drain_and_disks_fill` |
| a changed message that keeps the protocol's version | `tests/system/test_protocol_version.py` has a digest of each released protocol |

**Not done.** On one machine the check still cuts no link and loses no unsynced data, and the simulator still has no clusters of one or two. The simulator has both of those faults on larger clusters, and
`test_broken_links.py`, `test_founding.py` and `test_saves_on_two_nodes.py` have fixed cases on real processes.
