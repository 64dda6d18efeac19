/* Which projections of a row are bad. Each is compared with the good ones before it. engine/README.md has the rules.
 *
 * A verdict falls between a line's transform and its spreading, so the frames are read only once.
 */
#include <math.h>
#include <string.h>

#include "engine.h"

/* A line has almost no beam if it is `DARKER` than its history, and by so many of the usual steps besides. */
static const float STEPS = 3;
/* The weight of the newest line in the running means. */
static const float NEWEST = .25f;

/* A flat has under this share of the least contrast that the sample has had. That must be some, and the flat bright. */
static const float FLAT_CONTRAST = .25f, LEAST_CONTRAST = .01f, FLAT_LEVEL = .4f;

/* A sample that turns by small steps changes by small steps, and comes and goes only by the `RIM` parts at each end.
 * A jump further in is so many times its pace, and takes at least half of the light, or so deep a shadow. */
enum { RIM = 2 };
static const float BLOCKED_PACES = 8, BLOCKED = .7f, GONE_PACES = 3, GONE = .05f, FORGOTTEN = 1.f / 128;

static inline float higher(float a, float b) { return a > b ? a : b; }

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

/* Since the last good line. */
typedef struct {
    float level, least, most; /* The mean change of the parts, and its range. */
} Step;

static inline Step step_to(const Reading *line, const History *past) {
    float total = 0, fall = -INFINITY, rise = -INFINITY;
    UNROLLED for (int k = 0; k < PARTS; k++) {
        const float step = line->means[k] - past->last[k];
        total += step, fall = higher(fall, -step), rise = higher(rise, step);
    }
    return (Step){total / PARTS, -fall, rise};
}

/* A beam that drops dims every part, a sample that slips brightens some, and one that is put in has a graded shadow. */
static bool is_blocked(const Reading *line, const History *past, Step change) {
    if (past->run) return change.level > past->hidden / 2 && change.most - change.least > BLOCKED / 2;
    const float least = BLOCKED + BLOCKED_PACES * past->pace, steady = BLOCKED / 8 + past->pace;
    if (!(change.most > least && change.least > -2 * steady)) return false;
    bool is_hidden = false, is_open = false;
    int edges = 0;
    for (int k = 0; k < PARTS; k++) {
        if (past->last[k] > DARKER) continue;
        const float step = line->means[k] - past->last[k];
        is_hidden |= k >= RIM && k < PARTS - RIM && step > least;
        is_open |= step < steady;
        edges += step >= steady && step < DARKER && step < .8f * change.most;
    }
    const float at_an_end = higher(line->means[0] - past->last[0], line->means[PARTS - 1] - past->last[PARTS - 1]);
    return is_hidden && is_open && edges <= 2 && at_an_end > least; /* A wide foil flashes up in the middle. */
}

/* The whole line is as even and as bright as a flat. */
static bool has_gone(const Reading *line, const History *past, Step change) {
    if (!(-change.least > GONE && fabsf(line->level) < FLAT_LEVEL)) return false;
    float shadow = 0, uneven = 0, air = INFINITY;
    for (int k = 0; k < PARTS; k++) air = -higher(-air, -past->last[k]);
    for (int k = RIM; k < PARTS - RIM; k++) shadow = higher(shadow, past->last[k] - air);
    for (int k = 0; k < PARTS; k++) uneven = higher(uneven, line->means[k] - line->clearest);
    return shadow > GONE + GONE_PACES * past->pace && 8 * uneven < shadow && line->clearest < air + shadow / 8;
}

static Verdict verdict_on_jump(const Reading *line, History *past) {
    if (past->run >= past->longest_run || (past->run && past->cause == GOOD)) return GOOD;
    const Step change = step_to(line, past);
    if (!past->run) past->hidden = change.level;
    if (past->cause != NO_SAMPLE && is_blocked(line, past, change)) return NO_BEAM;
    return past->cause != NO_BEAM && has_gone(line, past, change) ? NO_SAMPLE : GOOD;
}

static void learn(History *past, const Reading *line) {
    const Step change = step_to(line, past);
    const float steps = past->run < past->longest_run ? (float)past->run + 1 : 1;
    const float pace = higher(change.most - change.level, change.level - change.least) / steps;
    past->pace = higher(pace, past->pace - FORGOTTEN * past->pace);
    memcpy(past->last, line->means, sizeof past->last);
    past->run = 0;
    past->step += NEWEST * (fabsf(line->level - past->level) - past->step);
    past->level += NEWEST * (line->level - past->level);
    past->clearest += NEWEST * (line->clearest - past->clearest);
    if (past->clearest < past->best_clearest) past->best_clearest = past->clearest;
    if (line->inner_contrast < past->least_contrast) past->least_contrast = line->inner_contrast;
}

void judge(Reading *line, History *past) {
    if (past->lit) {
        const Verdict plain = verdict_on(line, past);
        past->cause = plain == GOOD ? verdict_on_jump(line, past) : GOOD;
        line->verdict = plain == GOOD ? (Verdict)past->cause : plain;
    } else if (!line->blank) {
        /* Only now does it show whether the blank lines so far had no beam, or were the shadow of something opaque. */
        bool sudden = past->clearest <= DARKER || line->level < past->level - DARKER;
        line->verdict = sudden ? FIRST_LIGHT : GOOD;
        /* Its pace is unknown, so jumps are not judged. */
        *past = (History){line->level, line->clearest, 0, line->clearest, line->inner_contrast, .lit = true};
    }
    if (line->verdict == GOOD) learn(past, line);
    else if (past->run < past->longest_run) past->run++;
}

void judge_opening(Reading *lines, int angles, int rows, History *histories) {
    for (int row = 0; row < rows; row++) {
        History *forwards = histories + row, backwards = *forwards;
        const int anchor = wrap(forwards->anchor, angles);
        for (int angle = anchor - 1; angle >= 0; angle--) judge(lines + (size_t)angle * rows + row, &backwards);
        for (int angle = anchor; angle < angles; angle++) judge(lines + (size_t)angle * rows + row, forwards);
    }
}
