import type { Appends } from './appends.js';
import { bodyOf, sendBatch, type Appended, type Item } from './batches.js';
import { count, guard, only, text } from './checks.js';
import { badRequest, ErasedError, NoSuchEventError, VersionConflictError, type HawserError } from './errors.js';
import { decodeEvent, decodePage, encodeEvent, type EventShape, type NewEvent, type StoredEvent } from './events.js';
import { Feed, FILTERS, FULL_PAGE, type FeedFilter } from './feed.js';
import type { Cluster } from './net/cluster.js';
import { query, segment, streamPath, tenantPath } from './paths.js';
import { Positions } from './positions.js';
import { Scanner } from './scanner.js';
import { work, type Handler, type WorkOptions } from './worker.js';

export interface AppendOptions {
  /** Append only if the stream is at this version; 0 means that it is empty. */
  expectedVersion?: number;
}

/** One stream's part of a batch or of an atomic append. In the latter, one without events is only checked. */
export interface StreamAppend<E extends EventShape = EventShape> extends AppendOptions {
  stream: string;
  events?: NewEvent<E> | readonly NewEvent<E>[];
}

export type BatchResult = (Appended & { error?: undefined }) | { error: HawserError };

export interface AtomicAppended extends Pick<Appended, 'token' | 'duplicate'> {
  /** For each item, its stream's version after the append. */
  versions: number[];
}

export interface Erased extends Pick<Appended, 'token' | 'duplicate'> {
  /** False if the stream was empty, or erased already. */
  hadEvents: boolean;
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
  /** The oldest version that is kept. Present only if the read would have had earlier events, had they not expired. */
  firstKept?: number;
}

export interface StreamHead {
  name: string;
  version: number;
  /** Present only for an erased stream, whose version is 0. */
  erased?: true;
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
    const encoded = encodeAll(events);
    if (encoded.length === 0) throw badRequest('an append needs at least one event');
    return this.#appends.add(
      { tenant: this.name, stream: text("the stream's name", stream) },
      encoded,
      guard(options, 'expectedVersion', count),
    );
  }

  /** Makes independent appends, and returns a result for each. What follows a failure on its stream is `skipped`. */
  async appendBatch(appends: readonly StreamAppend<E>[]): Promise<BatchResult[]> {
    const outcomes = await sendBatch(this.#cluster, this.name, itemsOf(appends));
    return Promise.all(outcomes.map((outcome) => outcome.catch((error: unknown) => ({ error: error as HawserError }))));
  }

  /** Appends to up to 100 streams of one shard, all or none. */
  async appendAtomic(appends: readonly StreamAppend<E>[]): Promise<AtomicAppended> {
    const items = itemsOf(appends);
    const expected = (stream: string) => items.find((item) => item.stream === stream)?.expectedVersion ?? Infinity;
    return this.#cluster.json<AtomicAppended>({
      method: 'POST',
      path: `${this.#path}/appends`,
      body: bodyOf(items),
      appendsTo: this.name,
      provesUnwritten: (refusal) =>
        refusal.code === 'id_conflict' ||
        (refusal instanceof VersionConflictError &&
          refusal.conflicts.some((each) => each.currentVersion > expected(each.stream))),
    });
  }

  /** Erases a stream for good. It takes a credential that may erase. */
  async erase(stream: string): Promise<Erased> {
    const reply = await this.#cluster.json<Omit<Erased, 'hadEvents'> & { had_events: boolean }>({
      method: 'DELETE',
      path: streamPath(this.name, stream),
    });
    return { token: reply.token, hadEvents: reply.had_events, duplicate: reply.duplicate };
  }

  /** The stream's event with this id, or undefined. It is as fresh as a read. */
  async event(
    stream: string,
    id: string,
    options: Pick<ReadOptions, 'token'> = {},
  ): Promise<StoredEvent<E> | undefined> {
    only(options, 'token');
    const path = `${streamPath(this.name, stream)}/events/${segment("the event's id", id)}${query({ token: guard(options, 'token', text) })}`;
    try {
      return decodeEvent<E>(new Scanner(await this.#cluster.text({ method: 'GET', path })), this.name, stream);
    } catch (error) {
      if (error instanceof NoSuchEventError) return undefined;
      throw error;
    }
  }

  /** One page of a stream: up to `limit` events, which is 100 by default and at most 1,000. */
  async read(stream: string, options: ReadOptions & { limit?: number } = {}): Promise<Page<E>> {
    only(options, 'from', 'direction', 'token', 'limit');
    const parameters = { ...options, from: guard(options, 'from', count), token: guard(options, 'token', text) };
    const body = await this.#cluster.text({
      method: 'GET',
      path: `${streamPath(this.name, stream)}/events${query(parameters)}`,
    });
    const { events, next, head, token, first_kept } = decodePage<Page<E> & { first_kept?: number }>(
      body,
      this.name,
      stream,
    );
    return { events, next, head, token, ...(first_kept !== undefined && { firstKept: first_kept }) };
  }

  /** Every event of a stream, fetched page by page. It throws `erased` where some have expired, unless `skipExpired` is set. */
  async *events(
    stream: string,
    options: ReadOptions & { skipExpired?: boolean } = {},
  ): AsyncGenerator<StoredEvent<E>, void> {
    only(options, 'from', 'direction', 'token', 'skipExpired');
    const { skipExpired, ...range } = options;
    for (let place = range; ;) {
      let page: Page<E>;
      try {
        page = await this.read(stream, { ...place, limit: FULL_PAGE });
      } catch (error) {
        if (!skipExpired || !(error instanceof ErasedError) || error.firstKept === undefined) throw error;
        if (range.direction === 'backward') return;
        place = { ...place, from: error.firstKept };
        continue;
      }
      const { events, next, token, firstKept } = page;
      const stops = firstKept !== undefined && !skipExpired;
      if (!stops || range.direction === 'backward') yield* events;
      if (stops) throw new ErasedError(`the versions before ${String(firstKept)} have expired`, firstKept);
      if (next === null) return;
      place = { ...range, from: next, token };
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

function encodeAll(events: NewEvent | readonly NewEvent[]): string[] {
  return Array.from((Array.isArray(events) ? events : [events]) as NewEvent[], encodeEvent);
}

function itemsOf(appends: readonly StreamAppend[]): Item[] {
  if (!Array.isArray(appends)) throw badRequest('the appends must be an array');
  return Array.from(appends, (append: StreamAppend) => {
    only(append, 'stream', 'events', 'expectedVersion');
    return {
      stream: text("the stream's name", append.stream),
      events: guard(append, 'events', (_, events) => encodeAll(events as NewEvent)) ?? [],
      expectedVersion: guard(append, 'expectedVersion', count),
    };
  });
}
