/* The few numbers of a line by which judge.c tells whether it is bad. */

/* The parts are summed as integers, which may be done in any order, and so in vectors. */
TARGET static Reading measure(const float *line, int columns) {
    const int width = columns / PARTS;
    const float unit = 0x1p16f, to_mean = -1 / (unit * (float)width);
    Reading reading = {.blank = GOOD};
    line += columns % PARTS / 2;
    for (int part = 0; part < PARTS; part++, line += width) {
        int32_t sum = 0;
        for (int column = 0; column < width; column++) sum += (int32_t)(line[column] * unit);
        reading.means[part] = (float)sum * to_mean;
    }
    summarise(&reading);
    return reading;
}

/* Air without noise is as constant as a fill value is, and so is an open beam that is clipped as it is in the flats. */
INLINE Verdict blankness(const Reading *reading, Tally tally, const float *counts, int columns, float ceiling) {
    const int good = columns - tally.bad;
    const bool air = reading->contrast < .01f && fabsf(reading->level) < (counts[0] < ceiling ? .5f : .02f);
    if (good && 10 * tally.filled >= 9 * good) return FILL;
    if (!air && !memcmp(counts, counts + 1, (columns - 1) * sizeof *counts)) return FILL;
    return reading->clearest > DARKER && 3 * tally.mended >= good ? NO_BEAM : GOOD;
}

TARGET static Reading correct_and_measure(const Frames *frames, ptrdiff_t angle, ptrdiff_t row, float *restrict line) {
    const int columns = frames->columns;
    float counts[MAX_COLUMNS];
    const Tally tally = correct(frames, angle, row, line, counts);
    if (columns < PARTS || holds_lines(frames, row)) return (Reading){.mended = tally.mended};
    Reading reading = measure(line, columns);
    reading.mended = tally.mended;
    reading.blank = blankness(&reading, tally, counts, columns, frames->ceiling[row]);
    return reading;
}
