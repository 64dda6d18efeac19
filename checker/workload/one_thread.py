"""Only the fork server imports this, before numpy. It sets what the `slicefarm` command would.

The checker must never change its own environment. A tool that another thread starts just then fails with EFAULT.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"
