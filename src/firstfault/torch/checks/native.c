/* The CPU's kernel behind fused.py, for float32. native.py builds it, and defines WIDTH. */

#include <stdint.h>
#include <string.h>

enum { HASH = 1, COPY = 2, MEASURE = 4 };
enum { TILE = 4, AHEAD = 2 * TILE * WIDTH, LINE = 16 }; /* rows; elements; elements */
typedef uint64_t __attribute__((may_alias, aligned(4))) word;
typedef uint32_t __attribute__((may_alias)) bits;

static const uint64_t INCREMENT = 0x9E3779B97F4A7C15u;

/* The first of `count` words is number `first` of its tensor. */
static inline uint64_t hash(const word *restrict words, int64_t first, int count) {
    uint64_t total = 0, key = (first + 1) * INCREMENT;
    for (int at = 0; at < count; at++, key += INCREMENT) {
        uint64_t mixed = words[at] ^ key;
        mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9u;
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EBu;
        total += mixed ^ mixed >> 31;
    }
    return total;
}

/* `found` has a row for each of the four signs, one for squares, and one for magnitudes. Those
   keep their order as integers, and a NaN comes last. */
static inline void measure(const float *restrict tile, const float *restrict signs, int64_t apart,
                           float *restrict found) {
    bits *restrict peaks = (bits *)found + 5 * WIDTH;
    for (int column = 0; column < WIDTH; column++) {
        float sums[5] = {0};
        uint32_t peak = peaks[column];
        for (int row = 0; row < TILE; row++) {
            float value = tile[row * WIDTH + column];
            uint32_t magnitude = ((const bits *)tile)[row * WIDTH + column] & 0x7FFFFFFF;
            for (int which = 0; which < 4; which++) sums[which] += value * signs[which * apart + row];
            sums[4] += value * value;
            peak = magnitude > peak ? magnitude : peak;
        }
        for (int which = 0; which < 5; which++) found[which * WIDTH + column] += sums[which];
        peaks[column] = peak;
    }
}

/* Works on the elements from `start`, which begins a row, to `end`. Returns their hash. */
uint64_t over_piece(int work, const float *source, float *restrict target, int64_t start,
                    int64_t end, float share, const float *signs, int64_t apart, float *found) {
    float padded[TILE * WIDTH];
    uint64_t total = 0;
    for (int64_t at = start; at < end; at += TILE * WIDTH, signs += TILE) {
        const float *tile = source + at;
        int count = end - at < TILE * WIDTH ? end - at : TILE * WIDTH;
        if (count < TILE * WIDTH) {
            memset(padded, 0, sizeof padded);
            tile = memcpy(padded, tile, count * sizeof *tile);
        }
        /* Row by row, so that memory is asked for evenly while the rest is computed. */
        for (int row = 0; row < count; row += WIDTH) {
            int length = count - row < WIDTH ? count - row : WIDTH;
            for (int line = 0; line < WIDTH && at + AHEAD + row + WIDTH <= end; line += LINE)
                __builtin_prefetch(tile + AHEAD + row + line, 0, 2);
            if (work & COPY)
                for (int each = row; each < row + length; each++)
                    target[at + each] = tile[each] * share;
            if (work & HASH)
                total += hash((const word *)(tile + row), (at + row) / 2, (length + 1) / 2);
        }
        if (work & MEASURE) measure(tile, signs, apart, found);
    }
    return total;
}
