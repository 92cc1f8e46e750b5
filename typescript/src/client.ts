import { Appends } from './appends.js';
import { count, guard, only } from './checks.js';
import { HawserError } from './errors.js';
import type { EventShape } from './events.js';
import { Feed, FILTERS, type FeedFilter } from './feed.js';
import { Cluster } from './net/cluster.js';
import type { ConnectOptions } from './options.js';
import { Tenant } from './tenant.js';
import { Access } from './trust/access.js';

/** Reads the profile, and returns a client without waiting for a node. Make one, and share it. */
export async function connect(options: ConnectOptions = {}): Promise<Hawser> {
  only(options, 'profile', 'nodes', 'key', 'ca', 'discover', 'timeoutMs');
  guard(options, 'timeoutMs', count);
  for (const name of ['profile', 'nodes', 'key', 'ca', 'timeoutMs'] as const) {
    if (name in options && !options[name])
      throw new HawserError('bad_settings', `${name} has no value; give one, or leave it out`);
  }
  const profile = options.nodes ? undefined : process.env.HAWSER_PROFILE;
  const settled = { ...(profile && { profile }), ...options };
  return new Hawser(new Cluster(settled, await Access.load(settled)));
}

export class Hawser {
  readonly #cluster: Cluster;
  readonly #appends: Appends;

  /** @internal */
  constructor(cluster: Cluster) {
    this.#cluster = cluster;
    this.#appends = new Appends(cluster);
  }

  /** A view of one tenant, which costs nothing to make. `E` is the union of its events' shapes. */
  tenant<E extends EventShape = EventShape>(name: string): Tenant<E> {
    return new Tenant(this.#cluster, this.#appends, name);
  }

  /** The feed of all tenants, which takes a key for all of them. */
  feed<E extends EventShape = EventShape>(filter: FeedFilter = {}): Feed<E> {
    only(filter, ...FILTERS);
    return new Feed(this.#cluster, '/v1', filter);
  }

  /** Closes every connection. Calls that are under way fail, and a write that has been sent fails as unknown. */
  close(): void {
    this.#cluster.close();
  }
}
