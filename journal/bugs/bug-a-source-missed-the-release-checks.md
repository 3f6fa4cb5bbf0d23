# A `Source` was not compared with the client's patch release

Found by an independent tester (a model). Release 0.2 had no such comparison.

**How it showed.** `ip_address("3fff::1").is_global`, `urlunsplit` and `HTMLParser` gave the cluster's answers in a `Source`, where the same code as a function was refused.

**Cause.** The checks went by the words of the functions that are sent, and by the modules that the client has imported. A `Source` adds to neither.

**Fix.** Its words count too, and so does a module that it names. **Test.** `test_another_patch_release_refuses_a_source_too`, which fails without the fix. **Cost.** One more parse of the text, and the same refusals as a function gets.

**What failed.** At first a module also counted if the client had imported it, which refused a `Source` with a `geturl` of its own.

**Left (wrong-20).** An IPv6 interface whose address is an IPv4 one still acts as in 3.11.2, and so do `urljoin` and `urldefrag` on a path that starts with four slashes, and a bound `geturl` that is passed to a `Source`.
