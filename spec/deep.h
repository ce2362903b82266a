// Rumur keeps every state, at up to 250 bytes each. With this it keeps a 64-bit hash of each, and
// goes depth first, so that few wait. The price is that a violation has no trace, and that of n states one is
// taken for another with a chance of n²/2⁶⁵. rumur_test.go puts it in, and defines WORKERS and SLOTS.

#if LIVENESS_COUNT > 0
#error "a liveness property needs the states themselves"
#endif

static uint64_t *hashes, hash_count;
static __thread struct state current, next;

static bool remember(struct state *s, size_t *count) {
  *count = 1; // Rumur reports progress at round numbers
  if (memcmp(s->data, current.data, sizeof s->data) == 0) return false;
  uint64_t hash = state_hash(s) ?: 1;
  for (size_t i = hash % SLOTS;; i = (i + 1) % SLOTS) {
    uint64_t found = __atomic_load_n(&hashes[i], __ATOMIC_RELAXED) ?: __sync_val_compare_and_swap(&hashes[i], 0, hash);
    if (found == hash) return false;
    if (found == 0) return true;
  }
}

// The states that have yet to be explored.
static struct {
  pthread_mutex_t lock;
  pthread_cond_t filled;
  struct state *states;
  size_t size, room, idle;
} stack = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER};

static size_t push(struct state *s) {
  pthread_mutex_lock(&stack.lock);
  if (stack.size == stack.room) stack.states = realloc(stack.states, (stack.room += 1 << 16) * sizeof *s);
  stack.states[stack.size++] = *s;
  if (++hash_count % 10000000 == 0) fprintf(stderr, "%" PRIu64 " states so far\n", hash_count);
  if (hash_count > SLOTS / 10 * 9) {
    puts("too many states");
    exit(EXIT_FAILURE);
  }
  pthread_cond_signal(&stack.filled);
  pthread_mutex_unlock(&stack.lock);
  return 0;
}

static const struct state *pop(void) {
  pthread_mutex_lock(&stack.lock);
  for (stack.idle++; stack.size == 0; pthread_cond_wait(&stack.filled, &stack.lock)) {
    if (stack.idle == WORKERS) {
      printf("%" PRIu64 " states, all explored\n", hash_count);
      exit(EXIT_SUCCESS);
    }
  }
  stack.idle--;
  current = stack.states[--stack.size];
  pthread_mutex_unlock(&stack.lock);
  check_invariants(&current); // once for each state, and not for each way to it
  return &current;
}

__attribute__((constructor)) static void allocate(void) {
  hashes = calloc(SLOTS, sizeof *hashes);
}

static void *work(void *unused) { explore(); }

static void start_workers(void) {
  pthread_t thread;
  for (int i = 1; i < WORKERS; i++) pthread_create(&thread, NULL, work, NULL);
}

#define state_dup(s) (next = *(s), &next)
#define state_free(s)
#define check_invariants(s) true
#define set_insert remember
#define queue_enqueue(s, id) push(s)
#define queue_dequeue(id) ({ static pthread_once_t once; pthread_once(&once, start_workers); pop(); })
