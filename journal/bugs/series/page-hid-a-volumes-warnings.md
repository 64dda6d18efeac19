# The page hid a volume's warnings

Found by a model that used the page in Chromium. A volume of zeros was shown as final, with no warning and no finding.

The page read only the series' warnings, and showed volume 0's report without saying so. It now adds the warnings of the volume on show, and the report's heading names volume 0.

See `test_a_volumes_warning_is_shown`.
