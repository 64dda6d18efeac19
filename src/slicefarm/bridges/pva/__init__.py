"""areaDetector's NTNDArray over EPICS pvAccess."""
