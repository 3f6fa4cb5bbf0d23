# Repeated keys without a note

The project's own documents said that repeated keys in frames and dicts were counted only if the load made the table. Otherwise records replaced each other in silence.
An independent tester (a model) found a way to get there by accident: a generator that fills one dict again and again loaded 2 of 5,000 records.

The count was the load's length less the table's. The client now hashes the keys of each page that it has staged, as the command line does. Python's hash of the values would not do, as -1 and -2 share one. Dicts from anything but a list are copied as they come.

`tests/system/test_load_pages.py` shows it. Loading a frame of 2 million records took 0.9 to 1.6 s for 0.5 to 0.7 s (three cores of a busy machine, four runs and two), and takes eight bytes a record.
