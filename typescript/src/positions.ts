import { count, guard, only, text } from './checks.js';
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

/** A tenant's cursors that are saved under names. A group's place is one of them. */
export class Positions {
  readonly #cluster: Cluster;
  readonly #path: string;

  /** @internal */
  constructor(cluster: Cluster, tenantPath: string) {
    this.#cluster = cluster;
    this.#path = `${tenantPath}/positions`;
  }

  async load(name: string): Promise<Position> {
    return this.#cluster.json({ method: 'GET', path: this.#of(name) });
  }

  /** Moves a position on. With `expectedVersion` it fails if another reader has saved since, and may move it back. */
  async save(name: string, cursor: string, options: { expectedVersion?: number } = {}): Promise<Position> {
    only(options, 'expectedVersion');
    const body = JSON.stringify({
      cursor: text('the cursor', cursor),
      expected_version: guard(options, 'expectedVersion', count),
    });
    return this.#cluster.json({ method: 'PUT', path: this.#of(name), body, id: newId(), repeat: 'after-hanging-up' });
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
