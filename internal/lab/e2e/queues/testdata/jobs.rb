# Usage: REDIS_URL=… EASED=FILE ruby jobs.rb
# It starts a worker, and adds jobs until its input ends. Each job records itself in the set "ran".
# Until that file exists, a lost connection ends it.
require "sidekiq"

Redis.silence_deprecations = true # Debian pairs Sidekiq with a later client than it was written for.

# An application's own calls fail while the proxy restarts. The library's worker gets no such help.
def insist
  yield
rescue Redis::BaseConnectionError
  raise unless File.exist?(ENV.fetch("EASED"))
  sleep 0.1
  retry
end

class Book
  include Sidekiq::Worker
  def perform(number) = insist { Sidekiq.redis { |redis| redis.sadd("ran", [number]) } }
end

if Sidekiq.server?
  Sidekiq.options[:poll_interval_average] = 0.2 # Otherwise a delayed job waits for 10 s or more.
  Sidekiq.logger.level = :warn
else
  spawn("setpriv", "--pdeathsig", "KILL", "sidekiq", "--require", File.expand_path(__FILE__), out: :err)
  input, added = Thread.new { $stdin.read }, 0
  until input.join(0.01)
    added += 1
    insist { added % 4 == 0 ? Book.perform_in(0.1, added) : Book.perform_async(added) }
  end
  missing = -> { added - Sidekiq.redis { |redis| redis.scard("ran") } }
  600.times { missing.() == 0 ? break : sleep(0.1) }
  puts "#{added} jobs were added, and #{missing.()} never ran"
end
