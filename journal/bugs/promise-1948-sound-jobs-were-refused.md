# promise-1948: Sound jobs were refused by the client

**Found by** an independent tester (a model).

**How it showed.** A class with `@reprlib.recursive_repr()` could not be sent. Every NumPy job was refused as edited if the client reached its environment through a link.

**Cause.** That wrapper has no `__wrapped__` before Python 3.12. Files into which conda writes the folder were known by the link's name only.

**Fix.** The wrapper is made again from its cells, and both names of the folder count. The refusals of frames are under [wrong-1940](wrong-1940-frames-were-changed-on-the-way-in.md).

**Tests.** `test_a_class_with_a_recursive_repr_is_sent` and `test_a_file_that_names_the_folder_behind_a_link_is_not_taken_for_edited`.
