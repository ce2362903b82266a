"""Usage: REDIS_URL=… EASED=FILE python3 jobs.py celery|rq
It starts a worker, and adds jobs until its input ends. Each job records itself in the set "ran", and has a result.
Until that file exists, it holds no job back, and a lost connection ends it."""
import os
import select
import subprocess
import sys
import time

import celery
import redis
import rq

URL = os.environ["REDIS_URL"]
# RQ's worker is slower than this program. It stays busy with so many jobs, and finishes them soon.
BACKLOG_MAX = 50
store = redis.Redis.from_url(URL)
app = celery.Celery("jobs", broker=URL, backend=URL)


def is_eased():
    return os.path.exists(os.environ["EASED"])


def insist(call):
    """An application's own calls fail while the proxy restarts. The libraries' workers get no such help."""
    while True:
        try:
            return call()
        except redis.ConnectionError:
            if not is_eased():
                raise
            time.sleep(0.1)


def book(number):
    insist(lambda: store.sadd("ran", number))
    return number


book_task = app.task(book, name="book")


def add_to_celery(number):
    result = book_task.apply_async([number], countdown=0.1 if number % 4 == 0 else None)
    return lambda: result.get(timeout=60)


def add_to_rq(number):
    job = rq.Queue(connection=store).enqueue("jobs.book", number)
    return lambda: job.result


def main(library):
    add, arguments = {
        "celery": (add_to_celery, ["-m", "celery", "--quiet", "--app", "jobs", "worker", "--concurrency", "2"]),
        "rq": (add_to_rq, ["-m", "rq.cli", "worker", "--quiet", "--url", URL, "--worker-class", "rq.SimpleWorker"]),
    }[library]
    subprocess.Popen(["setpriv", "--pdeathsig", "KILL", sys.executable, "-B", *arguments], cwd=os.path.dirname(__file__), stdout=sys.stderr)
    results = []
    while not select.select([sys.stdin], [], [], 0.03)[0]:
        if not is_eased() or insist(lambda: store.llen("rq:queue:default")) < BACKLOG_MAX:
            results.append(insist(lambda: add(len(results))))
    # The wait ends only once no job has run for a minute.
    missing, deadline = 0, time.monotonic() + 60
    for number, result in enumerate(results):
        while not (ran := result() == number) and time.monotonic() < deadline:
            time.sleep(0.1)
        if ran:
            deadline = time.monotonic() + 60
        else:
            missing += 1
    print(len(results), "jobs were added, and", missing, "never ran")


if __name__ == "__main__":
    main(sys.argv[1])
