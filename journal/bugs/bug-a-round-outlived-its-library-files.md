# A job hung when the time zones changed under its round

Found by the developers (models), when `test_zones_that_differ_or_change` hung once.

A node that sees its library's files change kills its drivers, so that their jobs start again. But it noticed a dead driver only between rounds, and no node would take a round that named the old
files. The job now starts again as soon as they change.

Test: `test_zones_that_change_under_a_round`. It costs nothing.
