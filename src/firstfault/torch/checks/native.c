/* The CPU's kernel behind fused.py, for float32. native.py builds it, and defines its sizes. */

#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))

enum { HASH = 1, COPY = 2, MEASURE = 4 };
/* A tile has ROWS rows, and is worked on in strips. LINE, STRIP and TILE count elements. */
enum { ROWS = 4, LINE = 16, STRIP = ROWS * LINE, TILE = ROWS * WIDTH };
enum { SIGNS = 4, EACH = 16 }; /* a sketch has EACH sums for each of a row's signs */
typedef struct { uint64_t source, target, length, place, start, hash; } piece;
typedef uint64_t __attribute__((may_alias, aligned(4))) word;
typedef uint32_t __attribute__((may_alias)) bits;

/* What the word with this number adds to its tensor's hash. */
INLINE uint64_t mixed(uint64_t value, uint64_t number) {
    value ^= (number + 1) * 0x9E3779B97F4A7C15u;
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9u;
    value = (value ^ value >> 27) * 0x94D049BB133111EBu;
    return value ^ value >> 31;
}

/* `found` has a row for each of the four signs, one for squares, and one for magnitudes. Those
   keep their order as integers, and a NaN comes last. */
INLINE void measure(const float *restrict tile, int column, const float *restrict signs,
                    int64_t apart, float *restrict found) {
    float first = 0, second = 0, third = 0, fourth = 0, squares = 0;
    uint32_t peak = ((bits *)found)[5 * WIDTH + column];
    for (int row = 0; row < ROWS; row++) {
        float value = tile[row * WIDTH + column];
        uint32_t magnitude = ((const bits *)tile)[row * WIDTH + column] & 0x7FFFFFFF;
        first += value * signs[row];
        second += value * signs[apart + row];
        third += value * signs[2 * apart + row];
        fourth += value * signs[3 * apart + row];
        squares += value * value;
        peak = magnitude > peak ? magnitude : peak;
    }
    found[column] += first;
    found[WIDTH + column] += second;
    found[2 * WIDTH + column] += third;
    found[3 * WIDTH + column] += fourth;
    found[4 * WIDTH + column] += squares;
    ((bits *)found)[5 * WIDTH + column] = peak;
}

/* Each strip asks for a later one, so that memory is busy all the while that this computes. */
INLINE void over_tile(int work, const float *restrict tile, float *restrict target, int64_t at,
                      float share, const float *restrict signs, int64_t apart,
                      float *restrict found, uint64_t *restrict hashes) {
    for (int first = 0; first < TILE; first += STRIP) {
        for (int line = first; line < first + STRIP; line += LINE)
            __builtin_prefetch((void *)((uintptr_t)tile + (2 * TILE + line) * sizeof *tile), 0, 2);
        if (work & COPY)
            for (int each = first; each < first + STRIP; each++) target[each] = tile[each] * share;
        if (work & HASH) {
#pragma omp simd
            for (int64_t each = 0; each < STRIP / 2; each++)
                hashes[each] += mixed(((const word *)(tile + first))[each], (at + first) / 2 + each);
        }
        if (work & MEASURE) {
#pragma omp simd
            for (int column = first / ROWS; column < first / ROWS + LINE; column++)
                measure(tile, column, signs, apart, found);
        }
    }
}

/* Works on the elements from `start`, which begins a row, to `end`. Returns their hash. */
static uint64_t over_piece(int work, const float *source, float *target, int64_t start,
                           int64_t end, float share, const float *signs, int64_t apart,
                           float *found) {
    uint64_t hashes[STRIP / 2] = {0}, total = 0;
    int64_t at = start;
    for (; at + TILE <= end; at += TILE, signs += ROWS)
        over_tile(work, source + at, target ? target + at : 0, at, share, signs, apart, found,
                  hashes);
    if (at < end) {
        float padded[TILE] = {0}, copied[TILE];
        memcpy(padded, source + at, (end - at) * sizeof *source);
        over_tile(work, padded, copied, at, share, signs, apart, found, hashes);
        if (work & COPY) memcpy(target + at, copied, (end - at) * sizeof *source);
        for (int64_t number = (end + 1) / 2; number < (at + TILE) / 2; number++)
            total -= mixed(0, number); /* the padding is no part of the hash */
    }
    for (int each = 0; each < STRIP / 2; each++) total += hashes[each];
    return total;
}

/* Turns a piece's columns into its squares, its peak and its sketch. */
static void fold(const float *found, const float *column_signs, double *folded) {
    double squares = 0;
    uint32_t peak = 0;
#pragma omp simd reduction(+ : squares) reduction(max : peak)
    for (int column = 0; column < WIDTH; column++) {
        uint32_t magnitude = ((const bits *)found)[5 * WIDTH + column];
        squares += found[4 * WIDTH + column];
        peak = magnitude > peak ? magnitude : peak;
    }
    float largest;
    memcpy(&largest, &peak, sizeof largest);
    folded[0] = squares, folded[1] = largest;
    for (int which = 0; which < SIGNS; which++)
        for (int at = which * WIDTH; at < (which + 1) * WIDTH; at += EACH)
            for (int each = 0; each < EACH; each++)
                folded[2 + which * EACH + each] += found[at + each] * column_signs[at + each];
}

/* Sets the hashes of the pieces from `first` to `last`, which is left out. If they are measured,
   `folded` has a row of zeros for each piece. */
void over_pieces(int work, int64_t first, int64_t last, piece *pieces, float share,
                 const float *row_signs, const float *column_signs, double *folded) {
    _Alignas(64) float found[(SIGNS + 2) * WIDTH];
    for (int64_t at = first; at < last; at++) {
        piece *own = pieces + at;
        int64_t end = own->length - own->start < PIECE ? own->length : own->start + PIECE;
        const float *signs = row_signs + (own->place * STRIDE + own->start / WIDTH) % PERIOD;
        if (work & MEASURE) memset(found, 0, sizeof found);
        own->hash = over_piece(work, (const float *)own->source, (float *)own->target, own->start,
                               end, share, signs, 2 * PERIOD, found);
        if (work & MEASURE)
            fold(found, column_signs + own->place * SIGNS * WIDTH, folded + at * (2 + SIGNS * EACH));
    }
}
