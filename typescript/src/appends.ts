import type { Appended, Guard } from './batches.js';
import { Doubts, type Target } from './doubts.js';
import { HawserError, isRetryable, OutcomeUnknownError } from './errors.js';
import { Gatherer, MOST_CHARACTERS, MOST_EVENTS } from './gatherer.js';
import type { Cluster } from './net/cluster.js';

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
  readonly #doubts: Doubts;

  constructor(cluster: Cluster) {
    this.#gatherer = new Gatherer(cluster);
    this.#doubts = new Doubts(cluster, this.#gatherer);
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
    if (this.#doubts.events(key)) await this.#settleDoubt(key, target, queue);
    while (queue.length > 0) {
      const sent = queue.splice(0, sharing(queue));
      const guard = this.#doubts.guard(key, target);
      try {
        const result = await this.#send(target, sent, guard);
        this.#doubts.succeeded(key, target, result, guard);
        for (const stored of settle(sent, result)) this.#askForResult(target, stored, { ...guard });
      } catch (error) {
        if (sent.length > 1 && !isRetryable(error))
          queue.unshift(...sent.map((append) => ({ ...append, alone: true })));
        else for (const append of sent) append.reject(error);
        // A later append ends the chances of one that expects a version.
        if (error instanceof OutcomeUnknownError && sent[0]?.expectedVersion === undefined)
          this.#doubts.add(key, eventsOf(sent), guard);
        // It may be repeated, or may still commit, and must not land behind those that were called after it.
        if (isRetryable(error)) holdBack(queue, error);
      }
    }
    this.#queues.delete(key);
  }

  /** While the doubt remains, the queue's appends fail. */
  async #settleDoubt(key: string, target: Target, queue: Waiting[]): Promise<void> {
    try {
      await this.#doubts.settle(key, target);
    } catch (error) {
      const doubtful = new Set(this.#doubts.events(key));
      for (const append of queue) {
        if (append.events.some((event) => doubtful.has(event))) append.reject(asUnknown(error));
      }
      holdBack(queue, error);
    }
  }

  /** Its events are stored, perhaps by this client, so it needs no turn and can no longer fail definitely. */
  #askForResult(target: Target, append: Waiting, guard: Guard): void {
    this.#send(target, [append], guard).then(append.resolve, (error: unknown) => {
      append.reject(asUnknown(error));
    });
  }

  #send({ tenant, stream }: Target, appends: Waiting[], guard: Guard): Promise<Appended> {
    const events = eventsOf(appends);
    return this.#gatherer.send(tenant, { stream, events, expectedVersion: appends[0]?.expectedVersion, guard });
  }
}

const eventsOf = (appends: Waiting[]) => appends.flatMap((append) => append.events);

const asUnknown = (error: unknown) => (error instanceof OutcomeUnknownError ? error : new OutcomeUnknownError(error));

/** Fails all that wait. A refusal that will not pass, such as of the key, would be theirs too. */
function holdBack(queue: Waiting[], cause: unknown): void {
  const error = isRetryable(cause)
    ? new HawserError('unavailable', `not sent, because an earlier append to this stream ended as ${cause.code}`, {
        cause,
      })
    : cause;
  for (const append of queue.splice(0)) append.reject(error);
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
