# A job that logs was refused in Jupyter

Found by an independent tester (a model). `logging.config.dictConfig`, which a notebook's kernel calls, closes every handler. That sets `logging.lastResort._closed`, which the client
took for a change to the standard library. Only a `FileHandler` reads that flag, so it may now differ. It costs nothing.

Test: `tests/client/test_logging.py`.
