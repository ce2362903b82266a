#!/usr/bin/python3
"""redis-rb 5 with its defaults runs a write twice through the proxy, whenever a group stalls for just over a second.

docs/clients.md says that the forwarder's 1.8 s are "before any stock client's default timeout". But since its release 5.0,
redis-rb waits 1 s, and then sends the command again on a new connection. The proxy still finishes the first copy.
Here 16 threads increment counters of their own, while one node of three is stopped for maintenance, and another pauses for 1.1 s.
A counter that goes up by two for one call breaks a promise. With CONTROL=1, the client's timeout is 5 s.
"""
import reports_kit
RUBY = reports_kit.ruby()
import lab
from lab import *

nodes = cluster(3)
p = proxy(nodes)
program = """
require "redis"
$stdout.sync = true
puts "version #{Redis::VERSION}"
options = ARGV[1] == "control" ? {timeout: 5} : {}
stop = false
threads = 16.times.map do |i|
  Thread.new do
    store, last = Redis.new(url: ARGV[0], **options), 0
    until stop
      begin
        began = Time.now
        now = store.incr("sales:#{i}")
        puts "TWICE one INCR took sales:#{i} from #{last} to #{now}, with no error, in #{(Time.now - began).round(2)} s" if last && now > last + 1
        last = now
      rescue Redis::BaseError
        last = nil
        sleep 3 # Its outcome is unknown, so the next step proves nothing.
      end
      sleep 0.02
    end
  end
end
$stdin.read
stop = true
threads.each(&:join)
"""
client = spawn(*RUBY, "-e", program, f"redis://app:{lab.password}@{p}", "control" if CONTROL else "", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
version = client.stdout.readline().strip()
if not re.match(r"version [5-9]", version):
    give_up("this needs redis-rb 5 or later: " + version)
until(lambda: ask(p, "GET", "sales:15") not in (None, "1"), 10) or give_up("the client makes no writes")
nodes[2].stop(signal.SIGTERM)
time.sleep(2)
for node in nodes[:2]:
    node.signal(signal.SIGSTOP)
    time.sleep(1.1)
    node.signal(signal.SIGCONT)
    time.sleep(5)
twice = [line for line in client.communicate()[0].splitlines() if line.startswith("TWICE")]
print(version, *twice[:4], sep="\n")
finish([f"{len(twice)} writes ran twice"] * bool(twice))
