# Refusals that would close loss-10 and loss-14

In [loss-10](bugs/loss-10-a-founder-that-nobody-vouches-for.md), a machine goes back whole to when it was a cluster of one. In [loss-14](bugs/loss-14-two-log-disks-that-go-back.md), every disk that has a write goes back in a reboot.
Both files say that no fix is possible. An independent reviewer (a model) objected that refusals are possible, and that is right. What is impossible is to refuse only the bad start: it has a twin, with the same disks, arguments and messages, that must serve. So each refusal is paid for by the twin.

| refusal | closes | who pays | verdict |
|---|---|---|---|
| a cluster that ever ran without seeds never grows | loss-10 | whoever starts on one node or machine and adds more. A restart becomes an outage for a backup, new credentials and a restore. Clusters that have grown already stay exposed | no |
| growing makes new credentials | loss-10, for clients that got the new ones | every client and user, at that moment. One with the old token still writes to the old machine | no |
| after most voters have rebooted, the log waits for `trust-disks` | the silence of both | every cluster after a power cut, and every lone node after a reboot | no |
| the same, as a setting | the same, if it was set beforehand | only those who set it | no: see below |
| wait only if the folder is a copy, by the inode and birth time of a file in it | both, for a restore of files | whoever moves a node to a new disk or restores one on purpose, and file systems whose inodes change | no: see below |
| wait if the machine was off for long, since an image looks so | both, for old images | a laptop after a weekend. A fresh image passes | no |
| keep the mark in a TPM or an EFI variable | both, on hardware that has one | it needs privileges, and a virtual machine's snapshot takes those back too | no |
| members tell each other how far their disks had got | loss-14, if a third ran after the images were taken | nobody | no: in loss-14 the third is down before the write, and the images may be from after that |

**Waiting for an operator saves no write.** When the nodes start, the newer disks have been overwritten already. The operator knows that they restored most machines, and the wait tells them nothing more. After a plain power cut they would run
`trust-disks --accept-loss` from habit, or from a boot script, and that command would then be ready to lose data in the cases where it matters today.

**The copied folder** was my best idea, as it alone tells some bad starts from their twins. But a disk image keeps its inodes, and images are how whole machines go back. It would have made both tests pass, because they restore by copying files, and left both losses as they are.

I weighed these by reading, and built none. Both keep their expected failures. The part of loss-10 that could be told from its twin is closed: see [loss-1010](bugs/loss-1010-a-machines-own-nodes-as-witnesses.md).
