import { HawserError, isRetryable, OutcomeUnknownError, VersionConflictError } from './errors.js';
import type { Cluster } from './net/cluster.js';

export interface Appended {
  /** The version of the append's last event. */
  version: number;
  /** Give it to a read, at any node, to see this append or something later. */
  token: string;
  /** Whether every event was there already. That can be the work of this call's own first try. */
  duplicate: boolean;
  /** How many of the events were not there yet. */
  written: number;
}

interface Waiting {
  events: string[];
  expectedVersion: number | undefined;
  /** It was refused together with others, and may not have been the cause. */
  alone: boolean;
  resolve: (result: Appended) => void;
  reject: (error: unknown) => void;
}

const MOST_EVENTS = 1000;
/** At three bytes each, these still fit in an append. */
const MOST_CHARACTERS = 340_000;

/** Sends each stream's appends in the order of their calls, one request at a time. Those that wait share the next. */
export class Appends {
  readonly #cluster: Cluster;
  readonly #queues = new Map<string, Waiting[]>();

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  add(path: string, events: string[], expectedVersion: number | undefined): Promise<Appended> {
    return new Promise((resolve, reject) => {
      const append = { events, expectedVersion, alone: false, resolve, reject };
      const queue = this.#queues.get(path);
      if (queue) queue.push(append);
      else void this.#drain(path, [append]);
    });
  }

  async #drain(path: string, queue: Waiting[]): Promise<void> {
    this.#queues.set(path, queue);
    while (queue.length > 0) {
      const sent = queue.splice(0, sharing(queue));
      try {
        for (const stored of settle(sent, await this.#send(path, sent))) this.#askForResult(path, stored);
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
    this.#queues.delete(path);
  }

  /** Its events are stored, perhaps by this client, so it needs no turn and can no longer fail definitely. */
  #askForResult(path: string, append: Waiting): void {
    this.#send(path, [append]).then(append.resolve, (error: unknown) => {
      append.reject(error instanceof OutcomeUnknownError ? error : new OutcomeUnknownError(error));
    });
  }

  #send(path: string, appends: Waiting[]): Promise<Appended> {
    const expected = appends[0]?.expectedVersion;
    const condition = expected === undefined ? '' : `"expected_version":${expected},`;
    return this.#cluster.json<Appended>({
      method: 'POST',
      path,
      body: `{${condition}"events":[${appends.map((append) => append.events.join()).join()}]}`,
      provesUnwritten: (refusal) =>
        refusal.code === 'id_conflict' ||
        (refusal instanceof VersionConflictError && (refusal.currentVersion ?? 0) > (expected ?? Infinity)),
    });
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
