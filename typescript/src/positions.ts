import { count, guard, only, text } from './checks.js';
import { HawserError, OutcomeUnknownError } from './errors.js';
import { newId } from './ids.js';
import type { Cluster } from './net/cluster.js';
import { query, segment } from './paths.js';

export interface Position {
  /** Null if nothing has been saved. */
  cursor: string | null;
  /** How often it has been saved. */
  version: number;
}

export interface PositionStatus extends Position {
  name: string;
  /** The stream whose feed it is for, if it is for one. */
  stream: string | null;
  allTenants: boolean;
  /** The filter that its readers must use. Times are in RFC 3339, since a Date would round them. */
  prefix: string | null;
  since: string | null;
  until: string | null;
  /** The events that it has not passed, or null if this key cannot read its feed. */
  lag: number | null;
  /** Whether the count stopped early. */
  lagCapped: boolean;
  oldestUnread: Date | null;
  /** For a group, how many shards each worker holds. */
  workers: number[];
}

interface Listed extends Omit<PositionStatus, 'allTenants' | 'lagCapped' | 'oldestUnread'> {
  all_tenants: boolean;
  lag_capped: boolean;
  oldest_unread: string | null;
}

/** One client's views of a tenant share these. */
const UNSETTLED = new WeakMap<Cluster, Map<string, Set<string>>>();

/** A tenant's cursors that are saved under names. A group's place is one of them. */
export class Positions {
  readonly #cluster: Cluster;
  readonly #path: string;
  /** By position, the ids of the saves that may still be on their way. */
  readonly #unsettled: Map<string, Set<string>>;

  /** @internal */
  constructor(cluster: Cluster, tenantPath: string) {
    this.#cluster = cluster;
    this.#path = `${tenantPath}/positions`;
    this.#unsettled = UNSETTLED.get(cluster) ?? new Map<string, Set<string>>();
    UNSETTLED.set(cluster, this.#unsettled);
  }

  async load(name: string): Promise<Position> {
    return this.#cluster.json({ method: 'GET', path: this.#of(name) });
  }

  /** Moves a position on. With `expectedVersion` it fails if another reader has saved since, and may move it back. */
  async save(name: string, cursor: string, options: { expectedVersion?: number } = {}): Promise<Position> {
    only(options, 'expectedVersion');
    const saving = text('the cursor', cursor);
    let expected = guard(options, 'expectedVersion', count);
    const path = this.#of(name);
    const send = (id: string) => {
      const body = JSON.stringify({ cursor: saving, expected_version: expected });
      return this.#cluster.json<Position>({ method: 'PUT', path, body, id, repeat: 'after-hanging-up' });
    };
    // No version fences a plain save that ended as unknown, so it could arrive after a reset. Using its id up prevents that.
    let saved: Position | undefined;
    const failure = (error: unknown) =>
      saved && !(error instanceof OutcomeUnknownError) ? new OutcomeUnknownError(error) : error;
    for (const id of this.#unsettled.get(path) ?? []) {
      try {
        const position = await send(id);
        // At any other version, this only repeated that save.
        if (expected === undefined || position.version === expected + 1) {
          saved = position;
          if (expected !== undefined) expected = position.version;
        }
      } catch (error) {
        if (!(error instanceof HawserError && error.code === 'id_conflict')) throw failure(error);
      }
      this.#unsettled.get(path)?.delete(id);
    }
    if (this.#unsettled.get(path)?.size === 0) this.#unsettled.delete(path);
    if (expected !== undefined) return saved ?? send(newId());
    const id = newId();
    return send(id).catch((error: unknown) => {
      if (error instanceof OutcomeUnknownError) this.#unsettled.set(path, new Set(this.#unsettled.get(path)).add(id));
      throw failure(error);
    });
  }

  /** Moves a position anywhere. Its group's workers go on from there. */
  async reset(
    name: string,
    to: { start: 'beginning' | 'end' } | { cursor: string } | { acceptLoss: true },
  ): Promise<Position> {
    const place: { start?: string; cursor?: string; acceptLoss?: boolean } = to;
    only(place, 'start', 'cursor', 'acceptLoss');
    const where = query({ start: place.start, cursor: guard(place, 'cursor', text), accept_loss: place.acceptLoss });
    return this.#cluster.json({ method: 'POST', path: `${this.#of(name)}/reset${where}`, repeat: 'never' });
  }

  /** Frees a name, and stops its group's workers. Returns whether it held anything. */
  async delete(name: string): Promise<boolean> {
    const reply = await this.#cluster.json<{ deleted: boolean }>({
      method: 'DELETE',
      path: this.#of(name),
      repeat: 'never',
    });
    return reply.deleted;
  }

  async *list(): AsyncGenerator<PositionStatus, void> {
    for await (const listed of this.#cluster.list<Listed>(this.#path, 'positions')) {
      const { all_tenants, lag_capped, oldest_unread, ...same } = listed;
      const oldestUnread = oldest_unread === null ? null : new Date(oldest_unread);
      yield { ...same, allTenants: all_tenants, lagCapped: lag_capped, oldestUnread };
    }
  }

  #of(name: string): string {
    return `${this.#path}/${segment("the position's name", name)}`;
  }
}
