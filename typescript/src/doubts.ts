import type { Appended, Guard } from './batches.js';
import { HawserError, OtherHistoryError, VersionConflictError } from './errors.js';
import type { Gatherer } from './gatherer.js';
import type { Cluster } from './net/cluster.js';
import { query, streamPath } from './paths.js';

export interface Target {
  tenant: string;
  stream: string;
}

interface Success {
  version: number;
  token: string;
  history: number;
}

/** A request that ended as unknown, the history that it named, and this client's last success on its stream. */
interface Doubt {
  events: string[];
  history: number;
  after: Success | undefined;
}

/** The history of a shard that has had no restore or recovery. */
const ORIGINAL = 1;
/** Refusals that every try of the same request gets, whenever it arrives. */
const FINAL = ['id_conflict', 'erased', 'bad_request', 'too_large'];
/** Nodes have these words in a refusal for want of the archive. */
const OF_THE_ARCHIVE = 'needs the archive';
/** At least so many streams' last successes are kept, and at most twice as many. */
const REMEMBERED_STREAMS = 50_000;

/**
 * Keeps the appends that ended as unknown. One may still be on its way, so it is sent again before its stream's next:
 * once it is stored, a late try is only a duplicate. After a recovery it is given up instead, or it would overtake the
 * caller's repeats of what was lost. Its history shows that, and also stops a late try. Below level 5, and until a
 * put-back's command has run, only the loss of the last success does.
 */
export class Doubts {
  readonly #cluster: Cluster;
  readonly #gatherer: Gatherer;
  readonly #open = new Map<string, Doubt>();
  #recent = new Map<string, Success>();
  #older = new Map<string, Success>();
  /** By tenant, the history of the last success on any stream, unless that is the original. */
  readonly #recovered = new Map<string, number>();

  constructor(cluster: Cluster, gatherer: Gatherer) {
    this.#cluster = cluster;
    this.#gatherer = gatherer;
  }

  /** For a stream's next append. A wrong guess costs one refusal. */
  guard(key: string, { tenant }: Target): Guard {
    return { history: this.#last(key)?.history ?? this.#recovered.get(tenant) ?? ORIGINAL };
  }

  succeeded(key: string, { tenant }: Target, { version, token, duplicate }: Appended, { history }: Guard): void {
    if (this.#recovered.size === REMEMBERED_STREAMS) this.#recovered.clear();
    if (history === ORIGINAL) this.#recovered.delete(tenant);
    else this.#recovered.set(tenant, history);
    const last = this.#last(key);
    if (duplicate && history === last?.history && version <= last.version) return;
    if (this.#recent.size === REMEMBERED_STREAMS) {
      this.#older = this.#recent;
      this.#recent = new Map();
    }
    this.#recent.set(key, { version, token, history });
  }

  add(key: string, events: string[], { history }: Guard): void {
    this.#open.set(key, { events, history, after: this.#last(key) });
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
      if (!isFinal(error)) throw error;
    }
    this.#open.delete(key);
  }

  async #sendAgain(key: string, target: Target, { events, history, after }: Doubt): Promise<void> {
    const guard = { history, fixed: true };
    const send = async (expectedVersion?: number) => {
      const result = await this.#gatherer.send(target.tenant, {
        stream: target.stream,
        events,
        expectedVersion,
        guard,
      });
      this.succeeded(key, target, result, guard);
    };
    if (after && (await this.#isLost(target, after))) return;
    try {
      await send(after?.version);
    } catch (error) {
      if (!after || !(error instanceof VersionConflictError)) throw error;
      if ((error.currentVersion ?? Infinity) >= after.version) await send();
    }
  }

  /**
   * Others may have filled the stream again. A credential that only writes cannot tell, nor can a node that has trimmed
   * that success while the archive is down. The version and the history then decide alone.
   */
  async #isLost({ tenant, stream }: Target, { token }: Success): Promise<boolean> {
    const path = `${streamPath(tenant, stream)}/events${query({ token, limit: 1, direction: 'backward' })}`;
    try {
      await this.#cluster.call({ method: 'GET', path });
      return false;
    } catch (error) {
      if (!(error instanceof HawserError) || (error.retryable && !error.message.includes(OF_THE_ARCHIVE))) throw error;
      return error.code === 'lost_in_restore' || error.code === 'bad_token';
    }
  }

  #last(key: string): Success | undefined {
    return this.#recent.get(key) ?? this.#older.get(key);
  }
}

function isFinal(error: unknown): boolean {
  return (
    error instanceof HawserError &&
    (FINAL.includes(error.code) || error instanceof OtherHistoryError || error.cause instanceof OtherHistoryError)
  );
}
