# The packages of 0.2 said 0.1.0

**Found** in the output of `chunkwise --version`, while the packages were checked.

**How it showed.** Pip and apt take a package with the installed one's version for no upgrade, so `pip install` of a newer wheel kept the old client.

**Cause.** The version stands in three files, and none was changed for 0.2.

**Fix.** All three say 0.3.0.

**Test.** `test_the_version_is_the_same_everywhere_and_follows_the_changelog`, in `tests/system/test_packages.py`.
