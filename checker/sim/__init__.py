"""A whole cluster in one process, from a seed. See checker/README.md.

The simulator takes the place of the operating system: its clock, threads, chance, sockets and disks. The nodes run on
it unchanged. An ordinary program starts it through `launch`.
"""
