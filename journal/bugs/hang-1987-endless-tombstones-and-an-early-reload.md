# hang-1987: A stream stopped where tombstones are kept for ever, and an early reload ended the service

**Found by** an independent tester (a model).

**Tombstones.** With `delete.retention.ms` of -1, a stream that was up to date stopped at its first gap, because its age was compared with that number. A negative value now means no limit.
The test is `test_no_gap_stops_a_topic_that_keeps_its_tombstones_for_ever` in `test_stream_doubts.py`.

**The reload.** SIGHUP within 100 ms of the start, on a busy machine, ended `chunkwise machine`. By its manual, systemd takes that for a clean end, so `restart` and then `reload` left the service stopped.
Most of that time passes in the dynamic loader, so ignoring the signal in `main` would only shorten it. The unit now has `RestartForceExitStatus=SIGHUP`. No node has started by then, and the new process reads the newest files.
`test_service_files.py` checks the unit's text. It was not run under systemd.
