# What partial faults cost

The cluster is that of [sick-nodes](sick-nodes.md): three machines and four workers, on four cores of a busy machine, with a scan of 15 s. Without a fault the tail is 0.6 to 0.9 s.

## Three runs on one commit

These are the faults that the work began with, at 68b236d1, in seconds. Other work filled the rest of the machine. One run without a fault had a tail of 0.9, and the shortest of any run was 0.5.
Every volume had the right bytes. The last column is when a warning first named a node of the sick machine. Some such warnings name its peers too.

| Fault | Tail | Longest acknowledgement | Reading the volume | Named after |
|---|---|---|---|---|
| `store_cut_from_stores` | 0.7, 0.8, 0.9 | 0.3, 0.4, 0.6 | 0.5, 0.5, 0.8 | 3, 3, 3 |
| `leader_cut_from_workers` | 0.6, 0.5, 0.7 | 0.2, 0.2, 0.3 | 0.5, 0.5, 0.5 | 8, 9, 8 |
| `leader_mtu` | 1.2, 0.7, 1.0 | 1.3, 0.4, 1.6 | 1.8, 0.5, 1.7 | 2, 5, 2 |
| `store_link_100x` | 0.8, 0.7, 0.8 | 1.6, 0.4, 0.6 | 0.6, 0.5, 0.6 | 3, 4, 4 |
| `store_mtu` | 0.9, 0.8, 0.7 | 0.5, 0.3, 0.5 | 0.8, 0.7, 0.6 | 1, 1, 3 |
| `ledger_disk_slow` | 0.7, 0.8, 0.7 | **3.6**, 3.0, **4.7** | 0.8, 0.5, 0.6 | **Never** |
| `etcd_leader_deaf` | 1.0, 0.7, 0.8 | 1.6, 1.2, 1.4 | 1.8, 1.6, 1.8 | 5, 5, 2 |
| A rack: the leader's machine and a worker lose a fifth of their packets, and half of their time | 1.2, 3.5, **3.8** | 1.9, 1.7, 1.5 | 1.6, 0.7, 0.8 | 3, 3, 2 |
| `preempt_half_end` | 0.7, 0.6, 0.9 | 0.2, 0.2, 0.4 | 0.6, 0.6, 0.5 | 1, 1, 1 |
| `blackout_one_missing`, one run | **92** | **94** | 0.5 | `health` gave the command |

Off the slow disk, etcd's lead moved after about 1 to 2.5 s, and the waiting frames took about 2 s more. Health was watched until the volume had been read, about 11 s after the fault began.

When all stores stall together three times in the scan, for 1, 2 or 3 s each, the sender sent **12, 16 and 27% more** bytes, where under 2% is promised. Each is one run.
Without aa97ee38 it was 16% too, for 2 s. The likely cause is that the client gives up a silent request and sends it again, but that was not traced.

## Earlier runs

These are all runs since [the trials](sick-leaders.md#one-trial-for-members-and-coordinators) were built, in seconds. The rules still changed between them. **Most faults have one run, where three are wanted.** Every volume had the right bytes.

A figure is bold if it is over the plain limit: 3.7 s for the tail, and 3 s for a frame or for reading the whole volume. Several of those have an allowance.

- **Outages** (`blackout`, `sender_dies`) may add their own length and 15 s, and keep that. `blackout_one_missing` [needs an operator](sick-leaders.md#after-a-power-cut-three-members-cannot-do-without-one), who acts after 70 s.
- **Lost or sick workers** may add the time to fetch their rows again. The scan's bands are 166 MB, and the link carries 20 MB/s. So that is 2.1 s for one worker and 4.2 s for two. The `rack` faults hit a worker too.
- **Overload** (`overload`, `pauses`) and `unequal` are judged only by what must not happen. Nobody was outrun by busy loops, slow disks or pauses of up to 1 s. The sender sent 168 to 173 MB, where the least of any run was 166.
  With all links too thin, the first run moved both leads. Since then a node that has lately lost a race itself takes over from nobody. The sender sent 181 to 192 MB there. In the one run that counted them, TCP's own repeats were 14 MB of that.

The true misses are `wandering_trickle`, and some tails of `store_trickles_end`, `leader_loss_20` and the racks. In those tails a worker's early parts and joins end seconds late. Which store held them up was not traced. The run of `store_trickles_end` with 4.6 s, and that of `none`, shared their cores with another cluster.

| Fault | Tail | Longest acknowledgement | Reading the volume | First warning |
|---|---|---|---|---|
| `blackout` | **12.1** | **14.1** | 1.1 | - |
| `blackout_clock_reset` | **13.9** | **15.5** | 0.7 | 20 |
| `blackout_one_missing` | **93.0** | **93.3** | 0.7 | 98 |
| `clock_ahead` | 0.8 | 0.2 | 0.8 | - |
| `clock_back` | 0.8 | 0.1 | 0.5 | - |
| `clock_far_ahead` | 0.7 | 0.2 | 0.7 | - |
| `clock_reset` | 0.6 | 0.1 | 0.6 | - |
| `disks_95` | 0.7 | 0.1 | 0.5 | 1 |
| `etcd_leader_deaf` | 0.9 | 1.3 | 2.0 | 2 |
| `etcd_leader_flaps` | 2.3, 1.0 | 3.0, 2.1 | 1.8, 0.8 | 2, 4 |
| `etcd_leader_link_100x` | 0.9, 0.9, 1.3, 1.3 | 1.6, 1.9, 1.6, 1.9 | 0.6, 0.9, 0.8, 1.7 | 3, 2, 4, 4 |
| `etcd_leader_link_10x` | 1.2 | 2.0 | 0.7 | 2 |
| `etcd_leader_link_30x` | 1.5, 1.4, 1.1 | 1.5, 1.9, 1.5 | 0.7, 1.1, 0.7 | 1, 5, 2 |
| `etcd_leader_loss_1` | 0.9 | 0.4 | 1.3 | - |
| `etcd_leader_loss_20` | 1.2, 1.1, 1.4, 1.2 | 1.6, 1.2, 2.1, 3.0 | 2.1, 0.7, 2.2, 1.0 | 4, 2, 3, 2 |
| `etcd_leader_loss_5` | 1.9 | 1.2 | 2.5 | 6 |
| `etcd_leader_mtu` | 0.7, 1.3, 1.2 | 1.2, 1.9, 1.2 | 1.8, 2.0, 1.7 | 2, 2, 3 |
| `far_0` | 0.7 | 0.2 | 0.5 | - |
| `far_20` | 0.8 | 0.3 | 0.9 | - |
| `far_80` | 0.9 | 0.6 | 2.3 | - |
| `far_80_lossy` | 0.9 | 0.9 | 2.5 | - |
| `leader_cut_from_detector` | 1.9 | 0.4 | 2.5 | - |
| `leader_cut_from_workers` | 0.8 | 0.2 | 0.7 | 8 |
| `leader_deaf` | 0.9 | 1.5 | 1.9 | 6 |
| `leader_flaps` | 0.7 | 0.6 | 0.7 | 4 |
| `leader_loss_20` | 0.9, 1.0, 2.5, **4.3** | 1.5, 0.7, 1.7, 0.5 | 0.9, 1.8, 2.3, 0.7 | 3, 3, 3, 3 |
| `leader_machine_cut_from_workers` | 0.8 | 0.2 | 0.7 | 9 |
| `leader_mtu` | 1.2 | 0.8 | 0.6 | 2 |
| `ledger_disk_slow` | 0.8 | 2.2 | 0.7 | 4 |
| `ledger_disk_slowish` | 0.8 | 1.6 | 0.7 | - |
| `loss_1` | 1.1 | 0.5 | 1.0 | - |
| `loss_20` | 1.1 | 0.6 | 0.9 | 2 |
| `loss_5` | 1.4 | 0.5 | 0.8 | 7 |
| `machine_dies` | 0.8 | 0.7 | 0.6 | 6 |
| `none` | 2.7 | 2.6 | 1.5 | - |
| `one_disk_fills` | 1.1 | 0.1 | 0.8 | 1 |
| `overload` | **5.4** | **3.8** | 2.4 | - |
| `overload_disks` | **7.7** | **9.9** | 0.7 | - |
| `overload_links` | **12.4**, **8.7**, **9.9** | **15.9**, **13.8**, **13.5** | **3.0**, 2.6, 2.6 | 17, -, - |
| `pair_cut` | 0.7 | 0.3 | 0.7 | 2 |
| `paused_leader_dead_store` | 0.8 | 0.7 | 1.7 | 4 |
| `pauses` | **11.8**, **10.5** | **3.9**, **8.3** | **3.6**, 2.4 | 18, 19 |
| `preempt_half_end` | 0.8 | 0.2 | 0.8 | 1 |
| `preempt_half_mid` | 1.1 | 0.2 | 0.8 | 1 |
| `preempt_quarter_end` | 0.8 | 0.2 | 0.6 | 1 |
| `preempt_quarter_mid` | 0.8 | 0.2 | 0.6 | 1 |
| `rack_etcd_5` | 3.3, **4.8** | 2.4, 2.1 | 1.5, 2.7 | 6, 5 |
| `rack_leader_20` | **4.3**, **3.8** | 0.5, 1.4 | 0.8, 0.7 | 4, 2 |
| `rack_plain_20` | 2.6 | 0.7 | 0.8 | 4 |
| `sender_dies` | **28.3** | **28.8** | 0.6 | - |
| `store_clock_ahead` | 0.7 | 0.2 | 0.7 | - |
| `store_clock_back` | 0.9 | 0.4 | 1.0 | - |
| `store_cut_from_detector` | 0.8 | 0.4 | 1.4 | - |
| `store_cut_from_stores` | 0.8 | 0.3 | 0.7 | 3 |
| `store_cut_from_workers` | 0.9 | 0.2 | 0.7 | 6 |
| `store_deaf` | 0.9 | 0.7 | 0.9 | 2 |
| `store_disk_100x` | 3.2 | 2.7 | 1.4 | 6 |
| `store_disk_10x` | 1.4 | 0.4 | 0.6 | 5 |
| `store_disk_10x_before` | 2.3 | 1.6 | 0.9 | 13 |
| `store_disk_30x` | 1.3 | 0.9 | 0.6 | 4 |
| `store_disk_hangs` | 1.2 | 0.7 | 1.3 | 4 |
| `store_flaps` | 0.8 | 0.7 | 0.8 | 1 |
| `store_link_100x` | 1.0 | 0.7 | 0.9 | 2 |
| `store_link_10x` | 1.3 | 1.2 | 0.7 | 2 |
| `store_link_10x_before` | **3.7**, 1.7 | 2.9, 0.7 | 1.4, 0.7 | 9, 10 |
| `store_link_30x` | 1.5 | 0.5 | 0.6 | 4 |
| `store_mtu` | 1.8 | 1.1 | 1.0 | 2 |
| `store_trickles_end` | 2.0, **5.6**, **4.6**, 2.9 | 0.3, 0.3, 2.4, 0.5 | 0.6, 0.7, 0.7, 0.9 | -, 3, 3, 2 |
| `unequal` | 1.8 | 1.2 | 1.1 | - |
| `wandering_trickle` | **12.2**, **10.0**, **11.1** | **7.3**, **9.3**, **5.3** | 2.0, **4.5**, 1.3 | 9, 6, 2 |
| `worker_deaf` | 0.8 | 0.2 | 0.6 | 3 |
| `worker_flaps` | 1.5 | 0.2 | 0.7 | 10 |
| `worker_link_10x` | 1.8 | 0.2 | 0.8 | 5 |
| `worker_loss_5` | 1.0 | 0.3 | 0.9 | - |
| `worker_mtu` | 1.5 | 0.3 | 0.8 | 6 |
| `worker_mtu_out_end` | **3.9** | 0.2 | 0.7 | 3 |
| `workers_die_half_end` | **5.5** | 0.2 | 0.6 | 3 |
| `workers_die_half_mid` | 1.4 | 0.2 | 0.9 | 3 |

## In the checker

Its reader is plain HTTP, and gives each endpoint 1 s. On four cores, two runs of `sick_machine` had reads of 3.4 s under loss, and 4.3 and 8.7 s under a trickle. That fault comes last, when the workload has filled those cores: reads were slow before it began. One of `sick_rack` had 3.4 and 5.8 s, and no status for 3.0 s.
Before stores reported how late the ledger answers them, and on crowded cores, reads took up to 13 s. No run broke a promise other than these times, but for one in which the health was not seen for 10 s. Both runs stay as expected failures.
