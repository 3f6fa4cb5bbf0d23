# loss-1180: Containers of one host counted as separate machines

**Found by** an independent reviewer (a model), in the documents.

**How it showed.** By reading: two containers with networks of their own could hold two copies of a range, or a majority of the log, on one disk, while `status` counted nothing short.

**Cause.** [loss-210](loss-210-copies-on-one-machine.md) named a machine by its kernel's boot id and its network namespace.

| option | verdict |
|---|---|
| make the boot id the default `failure_domain` | the review's fix. It would be lost on whoever sets a rack, and the log's witnesses go by machines, not domains |
| the device of the data folder | two disks of one machine still lose power and go back together, and a device number says nothing across machines |
| **the boot id alone names the machine** | chosen. The setting `machine` overrides it, for virtual machines of one hypervisor, containers that hide the boot id, and tests |

- **Replay.** The name travels in `JoinNode`, as before, and no rule of the log has changed.
- **Reboots.** A container that has yet to start again keeps the old name, and counts apart meanwhile. It is down, so it gets no copy, and its ranges count as short. Renaming it together with its neighbour would be wrong when that one has moved to another machine.
- **One host.** `up` always was one machine. Containers of one host now are too, so their copies are kept apart by domain, which is their host's name. `can-stop HOST` names the whole machine, unless the cluster has no other.

**Test.** `MachineId.IsTheSameInAContainerWithItsOwnNetwork`. What follows from one name is tested for loss-210. The history tests use network namespaces as machines, and now say so with the setting.
Once, without it, three of them founded a cluster, took a write and came back from a power cut.

**Cost.** Misplaced copies move once after the upgrade.
