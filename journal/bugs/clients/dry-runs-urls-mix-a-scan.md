# A dry run's URLs let a second acquisition into a scan

A model listed it among the limits that the documents admitted.

A dry run answered with the stores' bare addresses, whose frames are always taken. That was for senders of 0.10.0, which renew their URLs by dry runs and know nothing of acquisitions.
From cluster version 9, a dry run's URLs name an acquisition like any others. A sender of 0.10.0 then has its frames refused after its first renewal, so it must be upgraded before `finalize`.
Its requests cannot be told from any other program's, so no answer serves both. A bare address that a program makes up for itself still takes any frame.

`test_a_dry_runs_urls_let_no_second_acquisition_in` shows it.
