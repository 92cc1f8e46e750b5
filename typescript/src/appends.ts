import type { Appended } from './batches.js';
import { HawserError, isRetryable, OutcomeUnknownError } from './errors.js';
import { Gatherer, MOST_CHARACTERS, MOST_EVENTS } from './gatherer.js';
import type { Cluster } from './net/cluster.js';

interface Target {
  tenant: string;
  stream: string;
}

interface Waiting {
  events: string[];
  expectedVersion: number | undefined;
  /** It was refused together with others, and may not have been the cause. */
  alone: boolean;
  resolve: (result: Appended) => void;
  reject: (error: unknown) => void;
}

/** Sends each stream's appends in the order of their calls, one request at a time. Those that wait share the next. */
export class Appends {
  readonly #gatherer: Gatherer;
  readonly #queues = new Map<string, Waiting[]>();

  constructor(cluster: Cluster) {
    this.#gatherer = new Gatherer(cluster);
  }

  add(target: Target, events: string[], expectedVersion: number | undefined): Promise<Appended> {
    return new Promise((resolve, reject) => {
      const append = { events, expectedVersion, alone: false, resolve, reject };
      const key = `${target.tenant.length} ${target.tenant}${target.stream}`;
      const queue = this.#queues.get(key);
      if (queue) queue.push(append);
      else void this.#drain(key, target, [append]);
    });
  }

  async #drain(key: string, target: Target, queue: Waiting[]): Promise<void> {
    this.#queues.set(key, queue);
    while (queue.length > 0) {
      const sent = queue.splice(0, sharing(queue));
      try {
        for (const stored of settle(sent, await this.#send(target, sent))) this.#askForResult(target, stored);
      } catch (error) {
        if (sent.length > 1 && !isRetryable(error))
          queue.unshift(...sent.map((append) => ({ ...append, alone: true })));
        else for (const append of sent) append.reject(error);
        if (isRetryable(error)) {
          // It may be repeated, or may still commit, and must not land behind those that were called after it.
          const message = `not sent, because an earlier append to this stream ended as ${error.code}`;
          for (const append of queue.splice(0))
            append.reject(new HawserError('unavailable', message, { cause: error }));
        }
      }
    }
    this.#queues.delete(key);
  }

  /** Its events are stored, perhaps by this client, so it needs no turn and can no longer fail definitely. */
  #askForResult(target: Target, append: Waiting): void {
    this.#send(target, [append]).then(append.resolve, (error: unknown) => {
      append.reject(error instanceof OutcomeUnknownError ? error : new OutcomeUnknownError(error));
    });
  }

  #send({ tenant, stream }: Target, appends: Waiting[]): Promise<Appended> {
    const events = appends.flatMap((append) => append.events);
    return this.#gatherer.send(tenant, { stream, events, expectedVersion: appends[0]?.expectedVersion });
  }
}

/** How many appends from the head of a queue go in one request. */
function sharing(queue: Waiting[]): number {
  let events = 0;
  let characters = 0;
  const end = queue.findIndex((append) => {
    events += append.events.length;
    for (const event of append.events) characters += event.length;
    return append.alone || append.expectedVersion !== undefined || events > MOST_EVENTS || characters > MOST_CHARACTERS;
  });
  return end < 0 ? queue.length : Math.max(1, end);
}

/** What a request wrote is the end of its events. Returns the appends before that, whose versions it does not tell. */
function settle(sent: Waiting[], reply: Appended): Waiting[] {
  const unsettled: Waiting[] = [];
  let later = sent.reduce((sum, append) => sum + append.events.length, 0);
  for (const append of sent) {
    later -= append.events.length;
    const written = Math.min(append.events.length, reply.written - later);
    if (later > 0 && written <= 0) unsettled.push(append);
    else append.resolve({ version: reply.version - later, token: reply.token, duplicate: written === 0, written });
  }
  return unsettled;
}
