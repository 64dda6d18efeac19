# What partial faults cost

The figures are in [sick-leaders](sick-leaders.md) and [one-judge-of-paths](one-judge-of-paths.md).
