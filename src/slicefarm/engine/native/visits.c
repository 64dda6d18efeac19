/* Which rays reach which squares of the grid, for sectors/schedule.py. */
#include <math.h>

#include "module.h"

/* A ray reaches a square if it has a sample between its two edges, once `near` and `far` are added to those. */
typedef struct {
    int side, columns, rows, across, down; /* The last two are the first square's first cell. */
    double near, far;
    int32_t *first, *last; /* (across, down): the first and the last ray that reach each. */
    const bool *wanted;    /* Likewise, or NULL. */
} Squares;

static inline double clamp(double value, double least, double most) { return value > least ? (value < most ? value : most) : least; }

/* Returns where the ray leaves the last wanted square. */
static double visit(const Squares *grid, int32_t ray, double across, double down, double length) {
    double reach = 0;
    across = across > 1e-9 ? across : 1e-9;
    for (int column = 0; column < grid->columns; column++) {
        const double left = grid->across + (double)column * grid->side, far = grid->side + grid->far;
        const double enters = (left + grid->near) / across, leaves = (left + far) / across;
        if (enters > length) break;
        if (leaves < 0) continue;
        const double from = down * clamp(enters, 0, length) - grid->down, to = down * clamp(leaves, 0, length) - grid->down;
        const int top = (int)clamp(((from < to ? from : to) - grid->far) / grid->side, 0, grid->rows);
        const int end = (int)clamp(((from < to ? to : from) - grid->near) / grid->side + 1, 0, grid->rows);
        for (size_t row = top, at = (size_t)column * grid->rows + top; row < (size_t)end; row++, at++) {
            grid->first[at] = smaller(grid->first[at], ray), grid->last[at] = larger(grid->last[at], ray);
            if (!grid->wanted || !grid->wanted[at]) continue;
            const double edge = grid->down + (double)row * grid->side + (down < 0 ? grid->near : far);
            reach = clamp(down ? clamp(edge / down, 0, leaves) : leaves, reach, length);
        }
    }
    return reach;
}

PyObject *visit_squares(PyObject *module, PyObject *arguments) {
    Squares grid;
    double length;
    Py_buffer rays, headings, first, last, wanted, reaches;
    if (!PyArg_ParseTuple(arguments, "y*y*di(dd)(ii)(ii)w*w*y*w*", &rays, &headings, &length, &grid.side, &grid.near, &grid.far,
                          &grid.columns, &grid.rows, &grid.across, &grid.down, &first, &last, &wanted, &reaches))
        return NULL;
    grid.first = first.buf, grid.last = last.buf, grid.wanted = or_null(&wanted);
    const size_t count = rays.len / sizeof(int32_t), squares = (size_t)grid.columns * grid.rows;
    const bool fits = require(grid.side >= 1 && grid.columns >= 1 && grid.rows >= 1 && holds(&rays, count, sizeof(int32_t)) &&
                                  holds(&headings, 2 * count, sizeof(double)) && (uintptr_t)headings.buf % sizeof(double) == 0 &&
                                  holds_floats(&reaches, count) && holds(&first, squares, sizeof(int32_t)) &&
                                  holds(&last, squares, sizeof(int32_t)) && (!wanted.len || (size_t)wanted.len == squares),
                              "The tables must fit the rays and the squares");
    const double *heading = headings.buf;
    PyThreadState *state = PyEval_SaveThread();
    for (size_t at = 0; fits && at < count; at++)
        ((float *)reaches.buf)[at] = (float)visit(&grid, ((const int32_t *)rays.buf)[at], heading[at], heading[count + at], length);
    PyEval_RestoreThread(state);
    release((Py_buffer *[]){&rays, &headings, &first, &last, &wanted, &reaches, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}
