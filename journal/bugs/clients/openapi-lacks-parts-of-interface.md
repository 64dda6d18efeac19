# The OpenAPI document lacked parts of the interface

Found by a model testing the commands from outside, with `openapi_lacks_parts_of_interface`. A generated client could not send measured angles.

Operations had no headers, and the test that holds real requests against the document looked at none. Both now have them. The document also gained two query parameters, lists of indexes, and the answer for several frames.

`test_every_operation_and_refusal_of_a_session_is_as_described` shows it.
