/* The threads that share a chunk, and their scratch memory.
 *
 * A chunk is cut into small pieces, which threads take from a counter: first lines to transform, then tiles.
 * No two pieces write the same memory, so it does not matter who takes which. The caller works too, and never waits for
 * a thread that has yet to wake up.
 */
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>

#include "engine.h"

enum { HUGE_PAGE_FLOATS = (2 << 20) / sizeof(float) };

typedef struct {
    const Kernels *kernels;
    Chunk chunk;
    Piece work; /* With this, there is no chunk, but so many pieces of a task. */
    const void *task;
    size_t count, workspace_bytes;
    char *workspaces;
    atomic_size_t next_workspace, next_page, next_line, prepared, next_piece;
    atomic_bool judged;
} Job;

typedef struct {
    void *memory;
    size_t bytes;
} Scratch;

struct Team {
    pthread_mutex_t turn; /* Held for a whole chunk. Guards the scratch memory. */
    Scratch spectra, workspaces;

    pthread_mutex_t lock; /* Guards the fields below. */
    pthread_cond_t posted, left;
    Job *job;
    uint64_t jobs_posted;
    int working;
    bool closing;

    int started;
    pthread_t threads[];
};

static int at_most(size_t value, int limit) { return value < (size_t)limit ? (int)value : limit; }

static void clear_spectrum(const Job *job, size_t line) {
    const size_t lanes = job->kernels->lanes, samples = job->chunk.plan->samples;
    if (!job->chunk.sums) {
        const size_t rows = job->chunk.frames.rows;
        float *parts = (float *)job->chunk.spectra + line / rows * rows * 2 * samples + line % rows;
        for (size_t part = 0; part < 2 * samples; part++) parts[part * rows] = 0;
        return;
    }
    Complex *spectrum = job->chunk.spectra + line / lanes * lanes * samples + line % lanes;
    for (size_t sample = 0; sample < samples; sample++) spectrum[sample * lanes] = (Complex){0, 0};
}

static void leave_out_bad_lines(const Job *job) {
    const Chunk *chunk = &job->chunk;
    const size_t rows = chunk->frames.rows, floats = sum_floats(chunk->plan);
    for (size_t line = 0, angle = 0; angle < (size_t)chunk->frames.angles; angle++)
        for (size_t row = 0; row < rows; row++, line++) {
            judge(chunk->readings + line, chunk->histories + row);
            if (chunk->readings[line].verdict == FIRST_LIGHT) {
                if (chunk->sums) memset(chunk->sums + row * floats, 0, floats * sizeof(float));
                for (size_t earlier = row; earlier < line; earlier += rows) clear_spectrum(job, earlier);
            } else if (chunk->readings[line].verdict != GOOD) {
                clear_spectrum(job, line);
            }
        }
}

/* Whoever prepares the last piece judges the lines. */
static void count_prepared(Job *job, size_t count, size_t all) {
    if (atomic_fetch_add(&job->prepared, count) + count < all) return;
    if (job->chunk.histories) leave_out_bad_lines(job);
    job->judged = true;
}

static void add_chunk(Job *job, void *workspace) {
    const Chunk *chunk = &job->chunk;
    const int lanes = job->kernels->lanes;

    /* Threads that meet on an untouched huge page each clear one, and all but one throw theirs away. */
    size_t lines = (size_t)chunk->frames.rows * chunk->frames.angles;
    size_t pages = chunk->first_angle || !chunk->sums ? 0 : chunk->frames.rows * sum_floats(chunk->plan) / HUGE_PAGE_FLOATS;
    for (size_t page; (page = job->next_page++) < pages; count_prepared(job, 1, pages + lines))
        atomic_fetch_or((atomic_uint *)(chunk->sums + page * HUGE_PAGE_FLOATS), 0); /* A write that changes nothing. */

    for (size_t line; (line = atomic_fetch_add(&job->next_line, lanes)) < lines;) {
        int count = at_most(lines - line, lanes);
        job->kernels->transform_lines(chunk, line, count, workspace);
        count_prepared(job, count, pages + lines);
    }
    if (!chunk->sums) return;
    while (!job->judged) sched_yield(); /* At most one piece long: shorter than a sleep. */

    size_t groups = round_up(chunk->frames.rows, GROUP_ROWS) / GROUP_ROWS;
    for (size_t piece; (piece = job->next_piece++) < groups * chunk->plan->tile_count;) {
        int row = (int)(piece % groups) * GROUP_ROWS;
        job->kernels->spread(chunk, (int)(piece / groups), row, smaller(chunk->frames.rows - row, GROUP_ROWS));
    }
}

static void work_on(Job *job) {
    void *workspace = job->workspaces + job->next_workspace++ * job->workspace_bytes;
    if (!job->work) return add_chunk(job, workspace);
    for (size_t piece; (piece = job->next_piece++) < job->count;) job->work(job->task, piece, workspace);
}

static void *serve(void *argument) {
    Team *team = argument;
    uint64_t jobs_seen = 0;
    pthread_mutex_lock(&team->lock);
    while (!team->closing) {
        Job *job = team->job;
        if (!job || jobs_seen == team->jobs_posted) {
            pthread_cond_wait(&team->posted, &team->lock);
            continue;
        }
        jobs_seen = team->jobs_posted;
        team->working++;
        pthread_mutex_unlock(&team->lock);
        work_on(job);
        pthread_mutex_lock(&team->lock);
        if (--team->working == 0) pthread_cond_signal(&team->left);
    }
    pthread_mutex_unlock(&team->lock);
    return NULL;
}

static void run(Team *team, Job *job) {
    if (!team->started) return work_on(job);
    pthread_mutex_lock(&team->lock);
    team->job = job;
    team->jobs_posted++;
    pthread_mutex_unlock(&team->lock);
    pthread_cond_broadcast(&team->posted);

    work_on(job);

    pthread_mutex_lock(&team->lock);
    team->job = NULL;
    while (team->working) pthread_cond_wait(&team->left, &team->lock);
    pthread_mutex_unlock(&team->lock);
}

static void *reserve(Scratch *scratch, size_t bytes) {
    if (bytes > scratch->bytes) {
        free(scratch->memory);
        scratch->memory = aligned_alloc(CACHE_LINE, bytes);
        scratch->bytes = scratch->memory ? bytes : 0;
    }
    return scratch->memory;
}

/* Returns false, with the sums untouched, if there is no memory for the scratch. */
static bool run_in_turn(Team *team, Job *job) {
    Chunk *chunk = &job->chunk;
    pthread_mutex_lock(&team->turn);
    size_t lines = round_up((size_t)chunk->frames.rows * chunk->frames.angles, MAX_LANES);
    if (chunk->sums) chunk->spectra = reserve(&team->spectra, sizeof(Complex) * lines * chunk->plan->samples);
    job->workspaces = reserve(&team->workspaces, (team->started + 1) * job->workspace_bytes);
    bool reserved = (job->work || chunk->spectra) && job->workspaces;
    if (reserved) run(team, job);
    pthread_mutex_unlock(&team->turn);
    return reserved;
}

bool team_add(Team *team, const Kernels *kernels, Chunk chunk) {
    return run_in_turn(team, &(Job){.kernels = kernels, .chunk = chunk, .workspace_bytes = lines_workspace_bytes(chunk.plan)});
}

bool team_each(Team *team, Piece work, const void *task, size_t count, size_t workspace_bytes) {
    return run_in_turn(team, &(Job){.work = work, .task = task, .count = count, .workspace_bytes = workspace_bytes});
}

Team *team_new(int threads) {
    Team *team = calloc(1, sizeof *team + threads * sizeof(pthread_t));
    if (!team) return NULL;
    pthread_mutex_init(&team->turn, NULL);
    pthread_mutex_init(&team->lock, NULL);
    pthread_cond_init(&team->posted, NULL);
    pthread_cond_init(&team->left, NULL);
    for (; team->started < threads - 1; team->started++)
        if (pthread_create(&team->threads[team->started], NULL, serve, team)) {
            team_free(team);
            return NULL;
        }
    return team;
}

void team_free(Team *team) {
    pthread_mutex_lock(&team->lock);
    team->closing = true;
    pthread_mutex_unlock(&team->lock);
    pthread_cond_broadcast(&team->posted);
    for (int thread = 0; thread < team->started; thread++) pthread_join(team->threads[thread], NULL);
    pthread_mutex_destroy(&team->turn);
    pthread_mutex_destroy(&team->lock);
    pthread_cond_destroy(&team->posted);
    pthread_cond_destroy(&team->left);
    free(team->spectra.memory);
    free(team->workspaces.memory);
    free(team);
}
