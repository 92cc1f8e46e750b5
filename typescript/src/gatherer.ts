import { sendBatch, sendOne, type Appended, type Item } from './batches.js';
import { HawserError, OtherHistoryError } from './errors.js';
import type { Cluster } from './net/cluster.js';

export const MOST_EVENTS = 1000;
/** At three bytes each, these still fit in an append. */
export const MOST_CHARACTERS = 340_000;
/** Several smaller batches keep this process and the nodes busy at the same time. */
const MOST_APPENDS = 64;
/** How long a cluster that has no batches, as before an upgrade ends, is not asked for another. */
const WITHOUT_BATCHES_MS = 5000;

interface Gathered {
  tenant: string;
  items: Item[];
  settle: ((outcome: Promise<Appended>) => void)[];
  events: number;
  characters: number;
}

/** Sends the appends that one turn of the event loop makes to a tenant's streams as batches. */
export class Gatherer {
  readonly #cluster: Cluster;
  readonly #open = new Map<string, Gathered>();
  #aloneUntil = 0;

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  send(tenant: string, item: Item): Promise<Appended> {
    if (this.#open.size === 0) setImmediate(this.#flushAll.bind(this));
    const characters = item.events.reduce((sum, event) => sum + event.length, item.stream.length);
    const key = `${item.guard?.history ?? 0} ${tenant}`;
    let batch = this.#open.get(key);
    if (
      !batch ||
      batch.items.length === MOST_APPENDS ||
      batch.events + item.events.length > MOST_EVENTS ||
      batch.characters + characters > MOST_CHARACTERS
    ) {
      if (batch) void this.#flush(batch);
      this.#open.set(key, (batch = { tenant, items: [], settle: [], events: 0, characters: 0 }));
    }
    batch.items.push(item);
    batch.events += item.events.length;
    batch.characters += characters;
    return new Promise((resolve) => batch.settle.push(resolve));
  }

  #flushAll(): void {
    for (const batch of this.#open.values()) void this.#flush(batch);
    this.#open.clear();
  }

  async #flush({ tenant, items, settle }: Gathered): Promise<void> {
    (await this.#outcomes(tenant, items)).forEach((outcome, place) => settle[place]?.(outcome));
  }

  async #outcomes(tenant: string, items: Item[]): Promise<Promise<Appended>[]> {
    try {
      if (items.length > 1 && performance.now() >= this.#aloneUntil)
        return await sendBatch(this.#cluster, tenant, items);
    } catch (error) {
      if (error instanceof OtherHistoryError) return items.map((item) => sendOne(this.#cluster, tenant, item));
      // One malformed append fails a whole body, and must not fail its neighbours.
      if (!(error instanceof HawserError && ['bad_request', 'not_found', 'too_large'].includes(error.code))) {
        return items.map(() => Promise.reject(error as Error));
      }
      this.#aloneUntil = performance.now() + WITHOUT_BATCHES_MS;
    }
    return items.map((item) => sendOne(this.#cluster, tenant, item));
  }
}
