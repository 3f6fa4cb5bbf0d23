# wrong-923: A node that had not joined gave an empty audit record

**Found by** the last check of 0.5. A script that empties one machine of three counted the events of 8 users of 9, on an overloaded machine.

**How it showed.** Under a like load that happened in 7 of 41 runs. The command ended well and warned of nothing, and the event was there 15 s later, so none was lost. It was not tried on 0.4.

**Cause.** A node asks all the nodes of its layout, and names those that are silent. One that has not joined knows none, so nothing was found and nobody was silent. The list of jobs checked for that, but the audit record, the usage and the vitals did not.

**Fix.** Those three get `Unavailable` there, so clients turn to another node.

**Test.** `test_a_node_that_has_not_joined_gives_no_empty_listing`.

**Cost.** None in speed. Such a node no longer answers those requests.
