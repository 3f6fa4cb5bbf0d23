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

A fourth attempt took up two parts that we had given up, and that an independent reviewer (a model) called fixable.

- **One side has no `RECORD`.** We had feared refusing a vendor's patches, but those are a difference too. A client without one sent its modules' digests already, and they are now always compared. A client with one sends one digest for each package, which only a cluster without one computes.
  A digest for each file would name it, but would add some thousands of them to every job with pandas.
- **What NumPy, pandas and the other preloaded packages compute** is now compared like any other's. Simply dropping their exemption cost each process two fresh imports and a reading of their sources, and each job a flattening of 133,000 leaves in 1,014 modules.
  So the starts are kept on disk, less the leaves that proved to be state (`package_fresh.py`). What is kept only clears data: a refusal always rests on new interpreters. A module is flattened again only if one of its containers refers to other objects.

| processor seconds for pandas, SciPy, scikit-learn and Arrow, one run on a busy machine | exemption dropped | now |
|---|--:|--:|
| the first look on a machine | 1.1, and 6.8 in other processes | 8.2, and 10.7 in other processes |
| the first look of a later process | the same | 1.1 |
| a later look | 0.6 or more | 0.02 |

Ordinary use and all the packages' own settings gave three false alarms, all mended: NumPy's `masked_print_option` and networkx's `config` are sent with the job, and networkx compiles its wrappers at their first call. `np.ma.masked` among a package's data also crashed the flattening.

An independent tester (a model) then ran 3,467 of the packages' own docstrings as sessions, and found a fourth. After SciPy's `set_link_color_palette`, every job with SciPy was refused, and even its reset did not help, as that leaves a tuple where a list was. The palette now goes with the job.

**Still open:** data that the package changes too, or might, which cannot be told from a cache. That is judged by names in its source, and a large package uses most names somewhere. Of eight changes to the computed data of these packages, two were seen.
The others were to objects' attributes with names such as `month`, and to containers that the package hands on.

**Test.** `test_a_packages_settings_are_told_from_its_own_state`, `test_a_package_that_is_edited_on_one_side_is_refused` and their neighbours in `tests/client/test_package_jobs.py`, and `test_nodes_whose_environments_differ_do_not_mix`.

**Cost.** Twice in turn on a busy machine, for 0.4, the build before and this one: a first job with a model and pandas took 2.2 and 1.8 s, 3.2 and 2.8 s, and 3.9 and 4.8 s. Later ones took 0.06, 0.12 and 0.13 s. A node starts 0.16 s later, and looks at 4,000 more files' dates each second.
The second attempt raised the processor time of a client's first look at pandas and scikit-learn from 1.7 to 3.6 s, in one run of each. Later looks take 0.02 s in both.
The third costs jobs with other packages. In one run each on a busy machine, a first look took 0.04 to 0.7 s for twelve of them and a later one up to 0.24 s. Matplotlib took 8.4 and 1.4 s.
