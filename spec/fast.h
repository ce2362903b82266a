// Rumur reads and writes every variable through routines that allow for any width. Ours all fit in a
// byte, and with these short cuts the checker runs four times as fast. rumur_test.go puts them in.

static uint64_t read_any(struct handle h);
static void write_any(struct handle h, uint64_t value);

static inline __attribute__((always_inline)) uint64_t read_raw(struct handle h) {
  if (h.width == 0 || h.width > 8) return read_any(h);
  unsigned bits = h.base[0];
  if (h.offset + h.width > 8) bits |= h.base[1] << 8;
  return bits >> h.offset & ((1u << h.width) - 1);
}

static inline __attribute__((always_inline)) void write_raw(struct handle h, uint64_t value) {
  if (h.width == 0 || h.width > 8) {
    write_any(h, value);
    return;
  }
  unsigned mask = ((1u << h.width) - 1) << h.offset, bits = value << h.offset;
  h.base[0] = (h.base[0] & ~mask) | bits;
  if (mask > 0xff) h.base[1] = (h.base[1] & ~(mask >> 8)) | bits >> 8;
}
