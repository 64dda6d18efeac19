/* Which projections of a row are bad. Each is compared with the good ones before it. docs/engine.md has the rules.
 *
 * A verdict falls between a line's transform and its spreading, so the frames are read only once.
 */
#include <math.h>

#include "engine.h"

/* A line has almost no beam if it is `DARKER` than its history, and by so many of the usual steps besides. */
static const float STEPS = 3;
/* The weight of the newest line in the running means. */
static const float NEWEST = .25f;

/* A flat has under this share of the least contrast that the sample has had. That must be some, and the flat bright. */
static const float FLAT_CONTRAST = .25f, LEAST_CONTRAST = .01f, FLAT_LEVEL = .4f;

static inline float deviation(const float *values, int count) {
    float sum = 0, squares = 0;
    UNROLLED for (int k = 0; k < count; k++) {
        sum += values[k] - values[0];
        squares += (values[k] - values[0]) * (values[k] - values[0]);
    }
    return sqrtf(fabsf(squares * (float)count - sum * sum)) / (float)count;
}

/* From its means. */
void summarise(Reading *line) {
    float total = 0, clearest = INFINITY;
    for (const float *mean = line->means; mean < line->means + PARTS; total += *mean++)
        clearest = *mean < clearest ? *mean : clearest;
    line->level = total / PARTS, line->clearest = clearest;
    line->contrast = deviation(line->means, PARTS), line->inner_contrast = deviation(line->means + 1, PARTS - 2);
}

static Verdict verdict_on(const Reading *line, const History *past) {
    if (line->clearest > DARKER) {
        const float sudden = DARKER + STEPS * past->step;
        bool fell = line->level > past->level + sudden && line->clearest > past->clearest + sudden;
        bool faded = line->blank && past->best_clearest < DARKER && line->clearest > past->best_clearest + DARKER;
        return !fell && !faded ? GOOD : line->blank == FILL ? FILL : NO_BEAM;
    }
    if (line->blank) return FILL;
    bool sample_gone = past->least_contrast > LEAST_CONTRAST && line->contrast < FLAT_CONTRAST * past->least_contrast;
    bool brighter = line->level < past->level - past->least_contrast / 10;
    return sample_gone && brighter && fabsf(line->level) < FLAT_LEVEL ? NO_SAMPLE : GOOD;
}

static void learn(History *past, const Reading *line) {
    past->step += NEWEST * (fabsf(line->level - past->level) - past->step);
    past->level += NEWEST * (line->level - past->level);
    past->clearest += NEWEST * (line->clearest - past->clearest);
    if (past->clearest < past->best_clearest) past->best_clearest = past->clearest;
    if (line->inner_contrast < past->least_contrast) past->least_contrast = line->inner_contrast;
}

void judge(Reading *line, History *past) {
    if (past->lit) {
        line->verdict = verdict_on(line, past);
    } else if (!line->blank) {
        /* Only now does it show whether the blank lines so far had no beam, or were the shadow of something opaque. */
        bool sudden = past->clearest <= DARKER || line->level < past->level - DARKER;
        line->verdict = sudden ? FIRST_LIGHT : GOOD;
        *past = (History){line->level, line->clearest, 0, line->clearest, line->inner_contrast, true, 0};
    }
    if (line->verdict == GOOD) learn(past, line);
}

void judge_opening(Reading *lines, int angles, int rows, History *histories) {
    for (int row = 0; row < rows; row++) {
        History *forwards = histories + row, backwards = *forwards;
        const int anchor = wrap(forwards->anchor, angles);
        for (int angle = anchor - 1; angle >= 0; angle--) judge(lines + (size_t)angle * rows + row, &backwards);
        for (int angle = anchor; angle < angles; angle++) judge(lines + (size_t)angle * rows + row, forwards);
    }
}
