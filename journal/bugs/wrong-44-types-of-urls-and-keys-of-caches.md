# Assumed types of URLs, and equal keys of a cache

**Found by** an independent tester (a model), reading the code.

**How it showed.** `urljoin(None, None) is None` was folded to false. `urlparse(None).geturl()` is bytes, and `calendar.leapdays` of a float is a float.
A cached function of two arguments gave two results for a `str` enum's member and its text, which are one key.

**Cause.** The table of operations gives the type for the usual arguments. And any instance of `str` or `int` was taken to be a key of its own.

**Fix.** The inference adds what these functions may pass through, also for `urlunsplit`, `parse_qs`, `html.unescape` and `timegm` of a Decimal. A piece leaves
a cached call with an enum's member to the driver. A cache whose keys are tuples is not dropped in a job that subclasses `str`, unless it is `typed`.

**What failed.** Only leaving those calls to the driver: its cache lacked the entries of the texts that pieces had met.

**Tests.** `near/types.txt`.

**Cost.** Loops with such cached calls are sequential.
