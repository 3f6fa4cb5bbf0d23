# Dead nodes were shown as up

Found by independent testers (models).

**How it showed.** With two of three nodes dead, `status` and `/v1/nodes` listed them as up, and `nodes_down` and `ranges_without_majority` stayed 0.
A scraper with a user's token, as the docs advise, got no metrics at all.

**Cause.** Only the log's leader names suspects, so without one a node kept its last word. A user's token is checked against the log every second.

**Fix.** When that word is older than five heartbeats, these reports ask every node, through one node of each cell. The answer is for reports only, and
steers no request. If the log cannot be reached, a token that was good when the node last knew gets the few gauges that alerts need. They name no table and no user.

**Test.** `test_dead_nodes_are_shown_without_a_leader` in `tests/system/test_trouble_reports.py`.

**Cost.** Without a leader, those requests take up to a second longer for silent nodes, or four for a silent cell.
