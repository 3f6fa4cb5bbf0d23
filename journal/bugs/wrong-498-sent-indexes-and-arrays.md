# wrong-498: A sent index lost attributes, and a sent array its ownership

**Found by** a developer (a model).

**How it showed.** `frame.index.note` was missing in the job, and `array.base` was not None.

**Cause.** An index's recipe left added attributes out, and pickle makes an array a view of its bytes.

**Fix.** The recipe has them. An array of up to 16 MiB that owns its items is copied out of the pickle. Larger ones, and slices that a loop keeps, are wrong-499.

**Test.** "attributes that were set on an index" and "a sent array owns its items" in `tests/client/package_jobs.txt`.

**Cost.** Two more copies of such an array.
