# promise-1966: Valid users were denied

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| a save ended as "revoked" after 32 newer tokens of its user | the commit asked whether the log still had the digest | a request names the issuer's token with its time of issue, which is compared with the user's revocations |
| a load of a CSV file ended as "expired", though `token=` renewed | the program got one token, in its environment | it asks the client for each request, on a socket |
| a token with too many groups to list took all the user's groups, and their results | a missing claim was an empty list | such a token leaves the groups as they are |

A token that just lacks the claim still means no groups; [the design](../users-in-the-log.md#the-issuers-groups) says why.

**Tests.** In `test_sign_on.py`: `test_a_request_outlasts_newer_tokens_but_no_revocation`, `test_a_load_of_a_file_asks_the_function_for_each_token` and `test_a_token_with_too_many_groups_to_list_leaves_them_alone`.
