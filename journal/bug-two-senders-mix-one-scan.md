# Two acquisitions under one name can complete one scan

Found by a model testing the detectors' interfaces from outside. Its script is `two_senders_mix_one_scan`. **It is open.**

**How it shows.** A sender dies after the first half of its projections. Another opens the same name with equal settings, and sends the second half of another acquisition. The scan turns final.

**Cause.** Equal settings join a scan, and nothing else names the acquisition.

**Why it is open.** The cluster gets the same requests from a sender that resumes its own scan, and from two that share one. These were considered, and none was built:

| Option | Why not |
|---|---|
| An id that each client makes up | It refuses those two kinds of program |
| An id that the user may give | It changes no default, and `metadata` does that already. The manual now says so |
| A joiner must first resend a saved frame | A sender of one share has none |
| Judging by the order or the pixels of frames | It is a guess, and would refuse sound scans |
