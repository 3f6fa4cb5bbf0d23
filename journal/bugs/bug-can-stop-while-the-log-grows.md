# `can-stop` let a machine go while the log was gaining members

`test_no_two_copies_share_a_machine_and_one_may_be_lost` failed once in about thirty runs: `can-stop` had allowed a machine of two nodes to stop, and then no write was taken.
The log had four members, two of them on that machine. It grows from three to five one member at a time, and the answer counted only the members of the moment. So it must have been given at three, just before the fourth was seated.

Now, while the log has fewer members than it wants, a machine of several nodes may stop only if the others would be a majority of one member more. The test is unchanged.
Refusing every stop during growth was rejected: a single node cannot take two seats.

**Not done.** No test forces this moment; the cause is from the members on disk and the code. A machine that fails unasked in that moment still stops the log until it is back. Seating two members at once, by joint consensus, would close that, and promise-473's fix has since done so.
