# Loads that refused their own pages

An independent tester (a model) found loads that failed with the advice to use `load`: records that get longer, JSON Lines with many optional members, and a long JSON array.

Python sized a page by the one before. It now cuts a page that comes out too large again, and stops taking dicts when their text looks like a page's worth. The command line sized pages by their text alone, and never cut an array.
It now cuts both at a number of fields too. Both count the fields that records leave out.

The tests of pages in `tests/system/test_load_pages.py` show it. A page that is cut again is packed twice.
