# A native module called functions that it had not declared

Found by the model that led the fixes, in the compiler's warnings.

With the limited API, `Python.h` does not include `stdlib.h`, so the viewing module used `calloc` and `free` undeclared. GCC 12 only warns. GCC 14 and Clang 16 make that an error, so installing would have failed there. Neither was tried.

The header is included now. The build also makes it an error with every compiler, which is the test: the old file does not compile that way. It costs nothing.
