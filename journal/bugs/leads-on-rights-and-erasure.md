# Three leads on rights and erasure that were no bugs

All came from a model.

- **A save's pages are staged without its token.** They need the user's right, nobody can read them, and the commit checks the token. `test_a_save_needs_its_token_when_it_commits` now also covers an append and a new table, and passed unchanged code.
- **Thinning out the audit record misses read errors.** A preloaded `read` failed in the middle of one file, in each of the five passes, once or from then on. No line was torn, none of a user within their share was lost, and new events were written at most a retry later.
- **An erased key in a segment after a purge.** With the ranges' first keys polled beside the tester's faults, the keys that were found had begun a range during that purge, which is a stated exception. Such a key stays in a segment's label after the ranges merge,
  and the next purge removes it: `test_a_key_at_which_a_range_once_began_goes`.
