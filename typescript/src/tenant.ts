import type { Appended, Appends } from './appends.js';
import { count, guard, only, text } from './checks.js';
import { badRequest } from './errors.js';
import { decodePage, encodeEvent, type EventShape, type NewEvent, type StoredEvent } from './events.js';
import { Feed, FILTERS, FULL_PAGE, type FeedFilter } from './feed.js';
import type { Cluster } from './net/cluster.js';
import { query, segment, streamPath, tenantPath } from './paths.js';
import { Positions } from './positions.js';
import { work, type Handler, type WorkOptions } from './worker.js';

export interface AppendOptions {
  /** Append only if the stream is at this version; 0 means that it is empty. */
  expectedVersion?: number;
}

export interface ReadOptions {
  /** The first version to return. The default is the oldest, or the newest when reading backward. */
  from?: number;
  direction?: 'forward' | 'backward';
  /** See this append or something later. Without a token, a read sees all that was acknowledged before it. */
  token?: string;
}

export interface Page<E extends EventShape = EventShape> {
  events: StoredEvent<E>[];
  /** The `from` of the next page, or null at the end. */
  next: number | null;
  /** The stream's newest version; 0 if it is empty. */
  head: number;
  token: string;
}

export interface StreamHead {
  name: string;
  version: number;
}

/** Bytes are those of the events' data and metadata. */
export interface Usage {
  eventsAppended: number;
  bytesAppended: number;
  eventsStored: number;
  bytesStored: number;
}

type UsageReply = Record<`${'events' | 'bytes'}_${'appended' | 'stored'}`, number>;

/** One tenant's streams, feeds, positions and groups. */
export class Tenant<E extends EventShape = EventShape> {
  readonly name: string;
  readonly positions: Positions;
  readonly #cluster: Cluster;
  readonly #appends: Appends;
  readonly #path: string;

  /** @internal */
  constructor(cluster: Cluster, appends: Appends, name: string) {
    this.name = name;
    this.#cluster = cluster;
    this.#appends = appends;
    this.#path = tenantPath(name);
    this.positions = new Positions(cluster, this.#path);
  }

  /** Appends all the events or none. One client's appends to a stream are stored in the order of the calls. */
  async append(
    stream: string,
    events: NewEvent<E> | readonly NewEvent<E>[],
    options: AppendOptions = {},
  ): Promise<Appended> {
    only(options, 'expectedVersion');
    const encoded = Array.from((Array.isArray(events) ? events : [events]) as NewEvent[], encodeEvent);
    if (encoded.length === 0) throw badRequest('an append needs at least one event');
    return this.#appends.add(
      `${streamPath(this.name, stream)}/events`,
      encoded,
      guard(options, 'expectedVersion', count),
    );
  }

  /** One page of a stream: up to `limit` events, which is 100 by default and at most 1,000. */
  async read(stream: string, options: ReadOptions & { limit?: number } = {}): Promise<Page<E>> {
    only(options, 'from', 'direction', 'token', 'limit');
    const parameters = { ...options, from: guard(options, 'from', count), token: guard(options, 'token', text) };
    const body = await this.#cluster.text({
      method: 'GET',
      path: `${streamPath(this.name, stream)}/events${query(parameters)}`,
    });
    const { events, next, head, token } = decodePage<Page<E>>(body, this.name, stream);
    return { events, next, head, token };
  }

  /** Every event of a stream, fetched page by page. */
  async *events(stream: string, options: ReadOptions = {}): AsyncGenerator<StoredEvent<E>, void> {
    only(options, 'from', 'direction', 'token');
    for (let place = options; ;) {
      const { events, next, token } = await this.read(stream, { ...place, limit: FULL_PAGE });
      yield* events;
      if (next === null) return;
      place = { ...options, from: next, token };
    }
  }

  /** The tenant's streams, in the order of their names' UTF-8 bytes. */
  async *streams(options: { prefix?: string } = {}): AsyncGenerator<StreamHead, void> {
    only(options, 'prefix');
    const parameters = { prefix: options.prefix === '' ? undefined : guard(options, 'prefix', text), limit: FULL_PAGE };
    yield* this.#cluster.list<StreamHead>(`${this.#path}/streams`, 'streams', parameters);
  }

  /** How much the tenant has appended, and how much of that is stored. */
  async usage(): Promise<Usage> {
    const reply = await this.#cluster.json<UsageReply>({ method: 'GET', path: `${this.#path}/usage` });
    return {
      eventsAppended: reply.events_appended,
      bytesAppended: reply.bytes_appended,
      eventsStored: reply.events_stored,
      bytesStored: reply.bytes_stored,
    };
  }

  /** Proof that one event was committed, as the text of a file for `hawser verify`. */
  async receipt(stream: string, event: { id: string } | { version: number }): Promise<string> {
    const which = 'id' in event ? { id: text('id', event.id) } : { version: count('version', event.version) };
    return this.#cluster.text({ method: 'GET', path: `${streamPath(this.name, stream)}/receipt${query(which)}` });
  }

  /** The tenant's feed, or one stream's. */
  feed(filter: FeedFilter & { stream?: string } = {}): Feed<E> {
    only(filter, 'stream', ...FILTERS);
    const stream = guard(filter, 'stream', text);
    return new Feed(this.#cluster, stream === undefined ? this.#path : streamPath(this.name, stream), filter);
  }

  /**
   * Works as one of a group's workers until the signal stops it. A batch is saved once its handler has returned. If the
   * handler throws, the worker leaves the group without saving that batch, and the error is thrown on.
   */
  async work(group: string, handler: Handler<E>, options: WorkOptions = {}): Promise<void> {
    return work(this.#cluster, `${this.#path}/groups/${segment("the group's name", group)}`, handler, options);
  }
}
