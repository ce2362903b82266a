// ioredis 6.1, set up for Tappet.

import { Cluster } from "ioredis";

export const settings = {
  // Within 5 s: by default, ioredis waits for ever on a leader that has gone silent.
  redisOptions: { connectTimeout: 500, socketTimeout: 500 },
  slotsRefreshTimeout: 500,
};

// In order: ioredis takes a command that was turned away out of its pipeline, and resends it alone, often to
// a random node. No option turns that off. With this it resends the whole pipeline, or returns the errors.
export class Store extends Cluster {
  sendCommand(command, ...rest) {
    const error = command.redirection?.error;
    if (!error) return super.sendCommand(command, ...rest);
    command.redirection = undefined;
    if (error.message.startsWith("MOVED")) this.refreshSlotsCache();
    command.reject(error);
    return command.promise;
  }
}
