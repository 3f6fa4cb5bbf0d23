# file-455: Floats in folders' names became text

**Found by** the developer (a model) who undid a guess for file-450.

**How it showed.** `pyarrow.parquet.write_to_dataset` by a column of floats, and then `db.load`, gave `'7.5'` for 7.5, with no word.

**Cause.** Only pandas records a partition's type. Without it, a fraction was kept as text, since it may be a version.

**What failed.** Guessing `float` let `v=1.10` replace the records of `v=1.1` (file-450).

**Fix.** A new table's load stops, and names `types=`. Text stays the default only where the name says that it is a version (`v`, `ver`, `version`, `release`) and every value can be one.

**Test.** `test_floats_whose_type_is_not_recorded_do_not_become_text` in `tests/system/test_partitions.py`; both cases fail without the fix. `1.0E7` left the case that expects text, as it is no version.

**Cost.** Folders of text such as `model=1.5` need `types=` once, for a new table. No time.

**A second tester (a model)** found that `1e-7`, `inf` or `nan` still made the column text. They now count as floats.
