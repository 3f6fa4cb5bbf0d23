# A function that `%autoreload` had reloaded was refused

Found by an independent tester (a model). IPython 9 compiles an edited function alone, from its tree, and leaves the file's others with their old line numbers. The client looks for code that the file
compiles to, lines included, and so asked for a reload.

With that extension loaded, it now also compares the bytecode without line numbers, and with each function compiled as IPython does it. A function that really is stale is still refused.

Test: `tests/client/test_modules.py`. It costs nothing until the usual search has failed.
