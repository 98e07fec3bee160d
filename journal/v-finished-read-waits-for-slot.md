# A finished read stayed in the queue for cold slots, and corrupted the gateway's heap

## Problem

In the operations campaign (seed 9301, on saturated cores), a gateway exited without a log line. The kernel's log had a
segmentation fault in prometheus-cpp, while it walked the labels of a counter. That code and its locks were right. The invalid
pointer was 2,740,010,985,395, and the fault came 2,740.03 s after the boot. So something had stored a steady time in
memory that it did not own.

`update_slots` ended a read's wait for a cold slot whenever the read took a slot of either tier. In 0.4.0 a read took its hot slot
only at its start. Now the hot tier gives up its slot before the match round, and takes one again. That cleared `slot_wait_deadline`,
but removed the read from the hot tier's queue, where it had never been. If the cold tier did not renew the wait in the same step, the ID
outlived its read. `wake_waiting_read` then passed `reads_.end()` to `schedule_read`, which wrote the time beyond the map. It also added a
wakeup that nothing removed, so a gateway that survived kept one event loop busy forever.

It needs an overloaded cold tier and a late event loop: on time, the wait for a slot ends before the hot tier's wait does.
No test of overload had both match rounds and a late loop.

## Fix

Only the cold tier ends the wait, as in `release_slot`. `wake_waiting_read` now checks that the read exists. Skipping a missing
read instead would have hidden the fault, and lost the wakeup of a real waiter.

`HotMatchRoundLeavesNoFinishedReadWaitingForAColdSlot` never ends on the old code, and fails that check without the first change. Its first version stalled the loop under
steady overload and passed: the older reads release their slots first, and each of them takes the newest waiter off the queue. A burst of reads of equal age shows the fault.
