# Messages advised accepting a loss during a plain cut

Found in the project's own documents.

Four reasons for the log's wait ended in `trust-disks --accept-loss`, although a member that had every write might only have been cut off. An operator
who followed them would lose acknowledged writes that were safe.

One function now gives that advice (`log/last_resort.h`), and only when every member has answered and none has the entries. Otherwise the message
names the silent nodes, says to start or reach them, and warns against `trust-disks` unless their disks are gone for good.

`Recovery.NoMemberAdvisesAcceptingALossWhileAnotherIsOnlyCutOff` shows it, for one, two, three and five members. It costs nothing.
