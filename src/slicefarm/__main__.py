"""`python -m slicefarm`, the same as the `slicefarm` command."""

from slicefarm.cli import main

if __name__ == "__main__":
    main()
