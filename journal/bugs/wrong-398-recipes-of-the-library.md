# wrong-398: A subclass of a library class was built twice

**Found by** an independent tester (a model).

**How it showed.** A returned subclass of `PurePosixPath` that adds a folder in `__new__` had it twice. Attributes that a subclass had added were lost.

**Cause.** The library's recipe calls the subclass, and knows nothing of its attributes.

**Fix.** `mended_recipe` gives the recipe's arguments to the library's constructor, and adds the attributes that a trial object lacks. Copying all the slots was rejected, as they hold caches, such as a path's hash.

**Test.** `test_a_result_with_a_recipe_of_another_library_module`.

**Cost.** One trial object for each such object in a result.
