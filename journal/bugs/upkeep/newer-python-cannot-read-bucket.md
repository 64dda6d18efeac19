# A newer Python could not read the bucket

Found by a model testing the archive from outside, with `newer_python_cannot_read_bucket`.

Ranges bypass botocore, and from Python 3.13 on urllib3 refuses a private root certificate with no key usage. Both clients now have botocore's rules, and `check` asks for a range too.

`test_ranges_are_as_strict_with_a_certificate_as_other_requests` shows it, and that a wrong host name is still refused.
