# wrong-412: Changes to a package that nothing compared

**Found by** an independent tester (a model).

**How it showed.** A changed `np.ma.core.default_filler` gave another answer. Edits to a package without a `RECORD`, or on a node other than the driver's, were not seen.

**Cause.** Only data that the job names was compared, and files only through their `RECORD`.

**Fix.** `package_data.py` compares each module's and class's literals with what they hold now, unless the package's own work changes them. Modules are compared directly where neither side has a `RECORD`. Nodes compare the modules themselves.

Comparing all data with the cluster's was rejected: ordinary use of eight packages changed six caches and counters, and other data depends on the machine. Asking a fresh interpreter about every difference took 178 s, mostly for enums, so the plain cases are ruled out first.

A second attempt added constants that start as `None`, empty, a Decimal or the like, new entries of tables, setters of any name, and the attributes of simple objects. A table that has grown counts only if the package never does more than read it.
Counting every private `None` added 2 s to a first job, so one counts only if it has a setter.

A third attempt no longer reads the start from the source. A fresh interpreter on the client's own machine imports the package, and both flatten its data, objects included (`package_computed.py`). What depends on the machine is then alike, and what two
fresh ones disagree on is ignored. Ordinary use of 13 packages gave one false alarm, a function that `attrs` renames, so functions are now known by their code.

Still open: data that the package changes too, which cannot be told from a cache. So is what the preloaded packages compute, as a second import of those takes seconds, and so are edits where only one side has a `RECORD`: there a vendor's patches would be refused too.

**Test.** `test_a_packages_settings_are_told_from_its_own_state` and its neighbours in `tests/client/test_package_jobs.py`, and `test_nodes_whose_environments_differ_do_not_mix`.

**Cost.** Twice in turn on a busy machine, for 0.4, the build before and this one: a first job with a model and pandas took 2.2 and 1.8 s, 3.2 and 2.8 s, and 3.9 and 4.8 s. Later ones took 0.06, 0.12 and 0.13 s. A node starts 0.16 s later, and looks at 4,000 more files' dates each second.
The second attempt raised the processor time of a client's first look at pandas and scikit-learn from 1.7 to 3.6 s, in one run of each. Later looks take 0.02 s in both.
The third costs jobs with other packages. In one run each on a busy machine, a first look took 0.04 to 0.7 s for twelve of them and a later one up to 0.24 s. Matplotlib took 8.4 and 1.4 s.
