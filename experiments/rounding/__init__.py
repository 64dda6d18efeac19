"""What rounding costs in science, and which coder packs the rounded slices best."""
