# The authority's roster

## The problem

A recovery of the directory [waited until the silent nodes were too few to serve a shard](bugs/lost-move-is-served-twice.md). It counted the nodes, and the size of a replica set, by a directory
that may have lost the orders that changed both. `CutOffNodesTest` showed one version acknowledged twice after a lost `node add`, and after a lost order that shrank a set.

## Options

Evidence of such an order must be durable before the order takes effect, in a place that every recovery reads. The first and the last were built. The others were judged by reasoning.

| Option | Verdict |
|---|---|
| Keep no evidence, and refuse while any node is silent | It covers smaller sets and misses added nodes. Every recovery with one machine out of reach pays for it. [Added later](bugs/d7-older-roster.md), since a copy of the roster may lack a drain. |
| Every former member stores the order first | A put-back of every folder erases it. And no node could be added while one is down, which is when one is needed. |
| The archive stores the order first | A cluster need not have an archive, and a recovery may run while its store is down. |
| The authority's folder stores it first | Chosen. Only the authority can give such an order, and only the authority can sign a recovery. No loss of nodes' disks touches it. It needs no new record, message or level. |

## The rule

`Admin` signs an order only after its entries are durable in the roster. The roster only grows, so an order that is refused, or whose outcome is unknown, can only make a recovery stricter.

1. Every node that was ever admitted is in the roster. So the nodes that may serve out of sight are among the directory's members and the roster's other nodes, less those that answer or are declared gone.
2. The recovery goes on only if there are none, since lost drains can have left a shard on any one node.

Rule 2 first allowed fewer silent nodes than a majority of the smallest set that the roster knew of.

`--gone` is an option of the recovery, and not a stored `node lost`. That statement needs level 4, names only nodes that the directory has, and is forgotten in the restarts that a recovery causes.
One that was kept in the roster would outlive the node's return.

## What has no safe rule

Suppose that nodes were added from another copy of the authority's folder, and that every node in reach has lost them. The command then sees the same bytes as if they had never been given,
so by [the earlier argument](bugs/lost-move-is-served-twice.md#what-the-nodes-alone-cannot-rule-out) it recovers in both runs or in neither. A secret that can be copied cannot know what its copies have signed.

So the command refuses wherever it can see that the roster is not the whole record: the file is missing, cut short, or lacks a member. An older copy that has every known member cannot be told from the current one,
and the manual makes the current roster a precondition. `CutOffNodesTest` shows that loss, and is expected to fail.

A second reader, a model, checked that argument against these ways out. Let run 1 lose the disks of a cluster that never grew. In run 2 another copy of the folder adds nodes, everything moves to them, they are cut off, and the same disks are lost.

| Way out | Why it fails |
|---|---|
| The command reads more | Its inputs are the folder, the nodes in reach and the archive. The first two are the same in both runs. The archive differs, and is now read. |
| The command always refuses, or asks for a count of nodes | Run 1 must be recoverable. An operator who knows of the added nodes can already stop them. |
| The far side stops by itself | It would need a lease from nodes that it may have drained and removed by right. Run 2 is, for the far side, an ordinary retirement of old machines. |
| The first nodes store the order | Their disks are what is lost. |
| The roster notices that it is a copy | The original can be the older one, and a machine's snapshot keeps whatever marks it. |

## Two histories

The first version stored a departure as the directory index of the node's last change of state, and took any later change for the departure. But an index names no history. With one recovery, some drains, and a second
recovery from a disk of the history that the first gave up, `CutOffNodesTest` had one version acknowledged twice. A second script did the same with no drain: the given-up history had removed two nodes, so they did not count as silent.

| Option | Verdict |
|---|---|
| Store the order's index and hash | They are not known until the order has taken effect. |
| Store the order's id, and look for it in the directory's audit list | Chosen for departures. The list is never cut, and every release gives it. |
| Store the id of each recovery, and refuse a directory that lacks the last | A command that died before any node had its record could not be run again. |
| Let a recovery mark the admissions and departures that it gives up, and refuse a directory that has one | Chosen. It also covers a node's number that has gone to another machine, which no count of numbers can. That case has no test of its own. |
