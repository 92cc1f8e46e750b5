import type { Appended } from './batches.js';
import { HawserError, VersionConflictError } from './errors.js';
import type { Gatherer } from './gatherer.js';
import type { Cluster } from './net/cluster.js';
import { query, streamPath } from './paths.js';

export interface Target {
  tenant: string;
  stream: string;
}

/** A request that ended as unknown, and this client's last success on its stream. */
interface Doubt {
  events: string[];
  after: Appended | undefined;
}

/** Refusals that every try of the same request gets, whenever it arrives. */
const FINAL = ['id_conflict', 'erased', 'bad_request', 'too_large'];
/** At least so many streams' last successes are kept, and at most twice as many. */
const REMEMBERED_STREAMS = 50_000;

/**
 * Keeps the appends that ended as unknown. One may still be on its way, so it is sent again before its stream's next:
 * once it is stored, a late try is only a duplicate. If a recovery has lost what came before it, it is given up instead,
 * or it would overtake the caller's repeats of those.
 */
export class Doubts {
  readonly #cluster: Cluster;
  readonly #gatherer: Gatherer;
  readonly #open = new Map<string, Doubt>();
  #recent = new Map<string, Appended>();
  #older = new Map<string, Appended>();

  constructor(cluster: Cluster, gatherer: Gatherer) {
    this.#cluster = cluster;
    this.#gatherer = gatherer;
  }

  succeeded(key: string, result: Appended): void {
    if (result.duplicate && result.version <= (this.#last(key)?.version ?? 0)) return;
    if (this.#recent.size === REMEMBERED_STREAMS) {
      this.#older = this.#recent;
      this.#recent = new Map();
    }
    this.#recent.set(key, result);
  }

  add(key: string, events: string[]): void {
    this.#open.set(key, { events, after: this.#last(key) });
  }

  events(key: string): string[] | undefined {
    return this.#open.get(key)?.events;
  }

  /** Throws if the doubt remains. */
  async settle(key: string, target: Target): Promise<void> {
    const doubt = this.#open.get(key);
    try {
      if (doubt) await this.#sendAgain(key, target, doubt);
    } catch (error) {
      if (!(error instanceof HawserError && FINAL.includes(error.code))) throw error;
    }
    this.#open.delete(key);
  }

  async #sendAgain(key: string, target: Target, { events, after }: Doubt): Promise<void> {
    const send = async (expectedVersion?: number) => {
      this.succeeded(key, await this.#gatherer.send(target.tenant, { stream: target.stream, events, expectedVersion }));
    };
    if (after && (await this.#isLost(target, after))) return;
    try {
      await send(after?.version);
    } catch (error) {
      if (!after || !(error instanceof VersionConflictError)) throw error;
      if ((error.currentVersion ?? Infinity) >= after.version) await send();
    }
  }

  /** Others may have filled the stream again. A credential that only writes cannot tell, and goes by its version alone. */
  async #isLost({ tenant, stream }: Target, { token }: Appended): Promise<boolean> {
    const path = `${streamPath(tenant, stream)}/events${query({ token, limit: 1, direction: 'backward' })}`;
    try {
      await this.#cluster.call({ method: 'GET', path });
      return false;
    } catch (error) {
      if (!(error instanceof HawserError) || error.retryable) throw error;
      return error.code === 'lost_in_restore' || error.code === 'bad_token';
    }
  }

  #last(key: string): Appended | undefined {
    return this.#recent.get(key) ?? this.#older.get(key);
  }
}
