# Uploads beside a backfill

## Problem

All uploads had one priority, so a backfill kept the backlog at its limit. Being the smallest did not help another key's upload when there was no capacity at all.

## Decision

A key that has recently offered under half as many images as the heaviest key may use a reserve above the window. A reserve for small requests
would be simpler, but a backfill may send small requests too. A fixed rate per key would need a setting. With one key, nothing changes.

Two more limits were shared. A gateway's full window left every other key one upload at a time, and now leaves it 256 KiB. A backfill could fill the hot tier,
and its large requests now leave the last 2% to other keys. A backfill in requests of at most 100 images can still take those.

**Measured** once each on a busy virtual machine: two hot nodes of one core, eight connections that upload 1,000 images at a time, and another key's 25 uploads of 4 images per second.

| | Backfill, images/s | Other key: refused | Median | p99 |
|---|---|---|---|---|
| Before | 18,222 | 3 of 640 | 179 ms | 1,478 ms |
| After | 18,252 | 0 of 669 | 12 ms | 88 ms |

Half of the removals' reserve was too little in the simulation: one backfill request beyond the window and the window's own jitter used it up. It is three quarters.
