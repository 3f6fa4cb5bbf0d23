# promise-1042: The web page misled

Found by an independent tester (a model), in a browser.

**How it showed.** Nested loops' shares added up to 120%, and the time between two `next` calls went to the first. A stopped stream showed a backlog of 0. The only writer ranked as the busiest user, for one record.
A user who is no administrator had a share of 100%. A job that lacked a dead node's pieces said that all were shown, and a node in maintenance was "up".

**Cause.** The page took what it had been sent for the whole. And each pass was timed by the wall clock, whatever ran inside it.

**Fix.** Passes are timed by one clock that leaves out what other passes have been charged (`pass/pass_clock.h`), and reading is timed apart for each place that asks. The page lists the streams themselves, ranks users in one unit, shows shares only to those who see everyone, and names silent nodes and maintenance.

**Test.** `tests/system/test_web_page_figures.py`. The two cases of time failed without the fix; the page's own tests were written after theirs.
