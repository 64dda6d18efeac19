"""Builds the native modules. Everything else is declared in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup


def native(package: str) -> Extension:
    folder = Path("src/slicefarm", package, "native")
    return Extension(
        f"slicefarm.{package.replace('/', '.')}._native",
        sources=sorted(map(str, folder.glob("*.c"))),
        depends=sorted(map(str, folder.glob("*.h"))),
        # The bytes of a slice depend on the compiler fusing and reordering nothing by itself.
        extra_compile_args=[
            "-O3",
            "-fno-fast-math",
            "-fno-math-errno",
            "-ffp-contract=off",
            "-fvisibility=hidden",
            "-Wno-psabi",
            "-Werror=implicit-function-declaration",  # As in GCC 14 and Clang 16.
        ],
        libraries=["m", "pthread"],
        define_macros=[("Py_LIMITED_API", "0x030B0000")],
        py_limited_api=True,
    )


setup(
    ext_modules=[
        native("engine"),
        native("engine/steps"),
        native("blobs"),
        native("net"),
        native("store/viewing"),
        native("store"),
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
