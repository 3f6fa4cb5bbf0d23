# A guard on attributes that hold stand-ins

**The problem.** The flow follows a stand-in into an attribute by that attribute's name, and hooks every dot with that name. It does not follow the object. Library code that is given the object could
therefore read the bare stand-in ([wrong-1906](bugs/wrong-1906-a-stand-in-reaches-code-that-was-not-followed.md)). The defence was a list of words, such as `vars`, `asdict` and `pickle`, with two hooks and a patch to `pprint`.
pandas calls `asdict` without the job's spelling it.

| option | verdict |
|---|---|
| Hold nothing in attributes | sound, but a job that keeps its state in a class would build all of it in the driver |
| Search every argument of every library call for objects with stand-ins | it costs a walk of each argument's whole graph for each call. It also misses objects that a library gets from a generator, a callback or an operator |
| Put a descriptor in the class for each such attribute | it shows in the class's `__dict__`, and collides with a dataclass's defaults and slots |
| **Replace the class's `tp_getattro`** | every read passes it, from Python or C, and nothing shows. Chosen |

The guard passes a stand-in only if the running instruction is a dot with that very name, in one of the job's functions. That is exactly what the flow has hooked. A read of `__dict__`, or of a method of `object`
such as `__reduce_ex__`, fills all the attributes. It replaced the hooks `<opened>` and `<exposed>`, the patch to `pprint`, the stand-in's own `__reduce_ex__` and five of the words.

**What it costs.** A class is guarded only once one of its instances has a stand-in. CPython then no longer specialises reads of its attributes: a driver loop of 10 million such reads took 0.93 s, for 0.80 s, so about 13 ns more for each.
A dataclass's `==` fills, even of an object with itself, and so does an `__iter__` that is called by anything but a loop. At first `hasattr` and `copy.copy` did too, which [failed jobs](bugs/promise-2265-hasattr-fetches-a-large-attribute.md).

**A wrong guess.** The splitter reads `__dict__` too, and must not fill in the middle of its own work. I exempted it for as long as the frame that entered it is the running one, and took no frame to mean no exemption.
But a result is built after the job's function has returned, so a lazy dict was filled while it was being filled, until the stack ran out. `test_rules_of_rules` caught that.

**What is left.** `object.__getattribute__(x, name)`, a slot's `__get__` and an assignment to `__class__` get past the guard. A job that spells one holds nothing in attributes, but a library that does it is not noticed.
A module's globals have no guard either, as it would slow every read of every module. A library would have to be given the job's module itself.
