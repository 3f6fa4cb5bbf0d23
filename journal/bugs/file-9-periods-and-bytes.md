# Periods loaded as numbers, and bytes exported raw

An independent tester (a model) found that a pandas `Period` in Parquet loaded as 672, that an interval loaded as twelve bytes, that a CSV export wrote bytes raw though `load` reads base64, and that a failed export destroyed the earlier file.

Arrow shows an extension type that nobody has registered as its storage. The client now reads the field's metadata and Parquet's own types, and refuses them with the column's name.
CSV is written by `export.py` in the forms that `load` reads. Both formats go to a new file, which replaces the old one when it is whole.

`tests/system/test_frames.py`, `test_exports.py` and `test_round_trips.py` show it. [A CSV export is slower](hole-4-formulas-in-exports.md).
