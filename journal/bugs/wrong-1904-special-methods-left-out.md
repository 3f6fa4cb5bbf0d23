# wrong-1904: Pieces lacked a class's special methods

**Found by** an independent tester (a model).

**How it showed.** `isinstance(x, Iterable)` was False for a class with `__iter__`. An object that `__lt__` returned to `heappush` was always true. `list(x)` did not call `__len__`, and `len(x)` gave an enum's member. A class that was registered with an abstract class's subclass was forgotten.

**Cause.** A rebuilt class gets its special methods only if a step may ask for one. The list of steps was wrong about `isinstance`, and knew nothing of what those methods return. The client sent the registry of a class, but not those of its subclasses, which `ABCMeta` also asks.

**Fix.** `isinstance` is on the list only with concrete classes. A class goes whole if a special method may return an instance, if a library function is given a class, or if a caught error's message may show it; the last was wrong too.
Wherever a list is made of an object, its length is asked first, and a class with `__length_hint__` is not rebuilt. The client sends the subclasses that have a registry or a hook.

**Test.** `language/special_methods.txt`, by `test_permissions.py`; `test_an_abstract_class_accepts_what_its_subclasses_do`.
