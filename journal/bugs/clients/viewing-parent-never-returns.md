# A store whose children were killed never served a viewer again

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** Its layers got 503 until it was restarted, and health said that all was well.

**Cause.** The viewing process's parent was forked once, and nothing replaced it.

**Fix.** A store that finds the channel closed starts another parent. That is a new interpreter, since the store has threads by then.

**What lost.** Letting the store exit would have put frames at risk for the sake of viewers.

**Cost.** The new parent shares no memory with the store.

**Tests.** `tests/viewing/test_faults.py`.
