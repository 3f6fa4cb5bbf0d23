# wrong-2262: A cached match became many

**Found by** an independent tester (a model), who attacked the fixes of wrong-1903 and wrong-1907. 0.6 has it too.

**How it showed.** A loop kept the results of a cached `re.match`, and a set of them afterwards had one for each record.

**Cause.** A match equals only itself, and only comparisons inside the loop were looked for.

**Fix.** The cache is also kept if any variable may hold such an object.

**Test.** "cached matches are compared after the loop" in `language/caches.txt`.
