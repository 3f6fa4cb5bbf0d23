# hole-2286: During an upgrade, three changes of users did other than they said

**Found by** an independent tester (a model), in the fixes of [users](../users-in-the-log.md).

| how it showed | cause | fix |
|---|---|---|
| `user remove` through a node of 0.6 left the user's tokens for others, unsaid | the older answer was read as "none" | the command fails and says what to run; Python prints a note |
| a chain lost a maker and still showed as traced | protocol 6 does not store earlier makers | the chain is not shortened past one, so it shows as not traced |
| a refused restore of users alone had been made | the node's release was checked after the call | an empty call goes first |

**Test.** `test_the_rules_hold_before_an_upgrade_is_finished` has the second. The others need a real 0.6, and were checked against it.
