#!/usr/bin/python3
"""One node pauses for 1.3 s, and Sidekiq loses scheduled jobs at another, healthy node. All settings are defaults, but for a quicker poll.

Every push of Sidekiq's is `SADD queues default` and an LPUSH. A web server pushes at node 1, so that node has such a SADD open when it pauses. Node 2's worker takes a scheduled
job out of its set and pushes it. Node 1 does not vouch, so the whole batch gets UNCERTAIN and does not run, though its LPUSH is unique. The job is then nowhere (the manual,
and spec/patience.md: "Job queues are spared, because their writes carry unique ids"). With CONTROL=1, the web server uses node 2 too, and node 1 pauses all the same.
"""
from forwarder_kit import *
nodes = cluster(3, *os.environ.get("SERVE", "").split(), groups=2)
open(f"{TMP}/app.rb", "w").write(f"""require "sidekiq"
Redis.silence_deprecations = true
class Mail
  include Sidekiq::Worker
  def perform(name) = File.write("{TMP}/ran", name + "\\n", mode: "a")
end
if Sidekiq.server?
  Sidekiq.options[:poll_interval_average] = 0.2
  Sidekiq.logger.level = :warn
elsif ARGV[0] == "web"
  loop {{ (Mail.perform_async("now") rescue nil); sleep 0.02 }}
else
  300.times {{ |i| Mail.perform_in(4 + i * 0.04, "later#{{i}}") }}
end
""")
open(f"{TMP}/ran", "w").close()
at = lambda node: dict(env={**os.environ, "REDIS_URL": url(node.plain, 1)}, stdout=open(f"{TMP}/ruby.log", "a"), stderr=subprocess.STDOUT)
spawn("sidekiq", "--require", f"{TMP}/app.rb", **at(nodes[1]))
web = spawn("ruby", f"{TMP}/app.rb", "web", **at(nodes[CONTROL]))
web.send_signal(signal.SIGSTOP)
spawn("ruby", f"{TMP}/app.rb", **at(nodes[1])).wait() == 0 or give_up("could not schedule the jobs")
web.send_signal(signal.SIGCONT)
ran = lambda: {name for name in open(f"{TMP}/ran").read().split() if name != "now"}
until(ran, 20) or give_up("no job ran")
for _ in range(3):
    time.sleep(1.5)
    restart(nodes[0]) if os.environ.get("PLANNED") else (nodes[0].stop(), nodes[0].start()) if os.environ.get("KILL") else pause([nodes[0].p], 1.3)
web.kill()
c = in_database(nodes[1].plain)
until(lambda: c.pipeline(("ZCARD", "schedule"), ("LLEN", "queue:default")) == [0, 0], 20) or give_up("the jobs did not end")
time.sleep(2)
print(collections.Counter(re.findall(r"ERROR: (.{40})", open(f"{TMP}/ruby.log").read())), "| retries:", c.do("ZCARD", "retry"))
finish([f"{300 - len(ran())} of 300 scheduled jobs never ran, and are in no queue"] * (len(ran()) < 300))
