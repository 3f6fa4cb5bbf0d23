# hang-803: A killed load refused new tables

Found by an independent tester (a model). With many columns, a small killed load left no room for a table of one column.

**Cause.** Pages have a quarter of the memory whatever the tables take, yet that quarter counted against new columns. So the outcome depended on the order.

**Fix.** Only pages beyond that quarter count, and a refusal that they cause names the loads.

**Cost.** None in speed. Columns that come after a load can fill the memory as far as those that come before one.

**Test.** `test_a_load_in_the_least_room_refuses_no_table`.
