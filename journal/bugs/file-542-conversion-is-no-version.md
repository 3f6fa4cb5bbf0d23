# file-542: `conversion_rate` was taken for a version

**Found by** an independent tester (a model).

**How it showed.** A file with `0.5` and `0.50` under that name, which 0.4 loaded, needed `--type`.

**Cause.** The fix of file-454 looked for `version`, `code` and the like anywhere in the name.

**Fix.** Such a word must end the name, apart from `no`, `id` and the like. Folders of Parquet had the same mistake.

**Test.** `test_a_word_inside_a_name_makes_no_version` in `tests/system/test_load_columns.py`, which fails without the fix.

**Cost.** None.

**A second tester (a model)** found that `icd9_dx` and `version_name` no longer counted, and that files were compared only for such as `1.1`. Any whole word now counts, unless the last one names an amount, and such columns are compared whole across files.
