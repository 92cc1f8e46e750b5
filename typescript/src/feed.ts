import { addAbortSignal, type Readable } from 'node:stream';
import { createParser, type EventSourceMessage } from 'eventsource-parser';
import { guard, only, text, time } from './checks.js';
import { badRequest, HawserError } from './errors.js';
import { decodeEvent, decodePage, type EventShape, type StoredEvent } from './events.js';
import { waitOut } from './loops.js';
import type { Cluster } from './net/cluster.js';
import type { LoopOptions } from './options.js';
import { query, streamPath } from './paths.js';
import { parseProblem } from './net/problems.js';
import { Scanner } from './scanner.js';

export interface FeedFilter {
  /** Only events of these types. */
  types?: readonly string[];
  /** Only streams whose names start with this. A cursor works only with the same `prefix`, `since` and `until`. */
  prefix?: string;
  /** Only events that occurred at or after this time. A string is in RFC 3339. */
  since?: Date | string;
  /** Only events that occurred before this time. */
  until?: Date | string;
  /** A commit token. The feed goes at least as far as that append, and is refused if that was lost. */
  token?: string;
  /** No page or batch ends inside an append. It goes past its limit instead. */
  wholeAppends?: boolean;
}

export const FILTERS = ['types', 'prefix', 'since', 'until', 'token', 'wholeAppends'] as const;

export interface FeedPlace {
  /** Where to go on from. Null, as in a position that was never saved, is the same as none. */
  cursor?: string | null | undefined;
  /** Where to begin without a cursor. The default is the beginning. */
  start?: 'beginning' | 'end';
  /** If a restore has lost this cursor's place, go on from where the restore cut the log. */
  acceptLoss?: boolean;
}

/** Events that were removed before the reader came to them. */
export interface Gap {
  tenant: string;
  /** Null if they may be of several streams. */
  stream: string | null;
  reason: 'expired' | 'erased' | 'deleted';
}

export interface Batch<E extends EventShape = EventShape> {
  events: StoredEvent<E>[];
  /** Present only if the feed has passed over removed events. */
  gaps?: Gap[];
  /** The place after these events. */
  cursor: string;
}

export interface FeedPage<E extends EventShape = EventShape> extends Batch<E> {
  /** False once you have all that was committed when you asked. */
  more: boolean;
}

export const FULL_PAGE = 1000;
/** A node fills a page for at most this long. */
const PAGE_MS = 5000;
/** A stream that breaks sooner is opened again only after a pause. */
const SHORTEST_STREAM_MS = 250;
/** A node that cannot read a shard may be cut off. It is left for another, but not more often than this. */
const LEAST_STAY_MS = 900;

/** The query parameters that a cursor keeps to. */
export function boundsOf(filter: FeedFilter) {
  return {
    prefix: filter.prefix === '' ? undefined : guard(filter, 'prefix', text),
    since: guard(filter, 'since', time),
    until: guard(filter, 'until', time),
  };
}

export function termsOf(filter: FeedFilter) {
  const token = guard(filter, 'token', text);
  return { ...boundsOf(filter), type: typesOf(filter), token, whole_appends: filter.wholeAppends };
}

function typesOf(filter: FeedFilter): string[] | undefined {
  return guard(filter, 'types', (what, types) => {
    if (!Array.isArray(types) || types.length === 0) throw badRequest(`${what} must name a type; leave it out for all`);
    return types.map((type) => text('a type', type));
  });
}

function after({ acceptLoss }: FeedPlace, cursor: string): FeedPlace {
  return acceptLoss ? { cursor, acceptLoss } : { cursor };
}

/** The committed events of a stream, a tenant or all tenants. Each stream's come in order, with no repeat and no silent gap. */
export class Feed<E extends EventShape = EventShape> {
  readonly #cluster: Cluster;
  readonly #path: string;
  readonly #terms: ReturnType<typeof termsOf>;

  /** @internal */
  constructor(cluster: Cluster, path: string, filter: FeedFilter) {
    this.#cluster = cluster;
    this.#path = `${path}/feed`;
    this.#terms = termsOf(filter);
  }

  /** One page, without waiting for new events. */
  async page(options: FeedPlace & { limit?: number } = {}): Promise<FeedPage<E>> {
    only(options, 'cursor', 'start', 'acceptLoss', 'limit');
    return this.#page(options, options.limit);
  }

  /** Follows the feed until it is stopped, through any outage. Each batch has an event or a gap. */
  async *follow(options: FeedPlace & LoopOptions = {}): AsyncGenerator<Batch<E>, void> {
    only(options, 'cursor', 'start', 'acceptLoss', 'signal', 'onTrouble');
    const stopped = () => options.signal?.aborted === true;
    let place: FeedPlace = options;
    // Pages carry a backlog with less work, and fix where "the end" is. A stream goes on past a shard that is down.
    for (let paging = true; !stopped(); paging = !paging || !place.cursor) {
      try {
        for await (const { events, gaps, cursor } of paging
          ? this.#pages(place, options)
          : this.#stream(place, options)) {
          if (stopped()) return;
          place = after(place, cursor);
          if (gaps?.length) yield { events, gaps, cursor };
          else if (events.length > 0) yield { events, cursor };
        }
      } catch (error) {
        // A node accepts a loss only when a request begins.
        if (!paging && options.acceptLoss && error instanceof HawserError && error.code === 'lost_in_restore') continue;
        if (!stopped()) await waitOut(error, options);
      }
    }
  }

  #target(place: FeedPlace, limit?: number): string {
    // To start at the end for want of a cursor that went missing would skip events.
    const hasNone = place.cursor === null || (place.cursor === undefined && place.start !== 'end');
    const cursor = hasNone ? undefined : guard(place, 'cursor', text);
    return this.#path + query({ cursor, start: place.start, accept_loss: place.acceptLoss, ...this.#terms, limit });
  }

  async #page(place: FeedPlace, limit?: number, signal?: AbortSignal): Promise<FeedPage<E>> {
    return decodePage<FeedPage<E>>(
      await this.#cluster.text({ method: 'GET', path: this.#target(place, limit), waitMs: PAGE_MS, signal }),
    );
  }

  async *#pages(place: FeedPlace, { signal }: LoopOptions): AsyncGenerator<Batch<E>> {
    for (let more = true; more;) {
      const page = await this.#page(place, FULL_PAGE, signal);
      [place, more] = [after(place, page.cursor), page.more];
      yield page;
    }
  }

  /** Server-sent events from one node, until that connection ends. */
  async *#stream(place: FeedPlace, { signal, onTrouble }: LoopOptions): AsyncGenerator<Batch<E>> {
    const { node, body } = await this.#cluster.call({
      method: 'GET',
      path: this.#target(place),
      endless: true,
      signal,
    });
    const opened = performance.now();
    const messages: EventSourceMessage[] = [];
    const comments: string[] = [];
    const parser = createParser({ onEvent: (each) => messages.push(each), onComment: (each) => comments.push(each) });
    for await (const chunk of signal ? addAbortSignal(signal, body as Readable) : (body as Readable)) {
      parser.feed(chunk as string);
      const problem = messages.at(-1)?.event === 'problem' ? messages.pop() : undefined;
      const end = messages.findLastIndex(this.#mayEndBatch.bind(this));
      const cursor = messages[end]?.id;
      if (cursor) yield await this.#batch(messages.splice(0, end + 1), cursor);
      if (problem) throw parseProblem(problem.data) ?? new HawserError('unavailable', problem.data);
      for (const comment of comments.splice(0)) {
        if (comment.startsWith('reconnect: ')) {
          node.avoid();
          throw parseProblem(comment.slice(comment.indexOf('{'))) ?? new HawserError('unavailable', comment);
        }
        if (comment !== 'retrying a shard') continue;
        node.avoid();
        onTrouble?.(new HawserError('unavailable', `${node.origin} cannot read one of the feed's shards`));
        if (performance.now() - opened > LEAST_STAY_MS) return;
      }
    }
    if (performance.now() - opened < SHORTEST_STREAM_MS)
      throw new HawserError('unavailable', `${node.origin} ended the feed`);
  }

  /** The feed of all tenants sends pages, which the node has already cut as it was asked to. */
  #mayEndBatch({ event, data }: EventSourceMessage): boolean {
    if (!this.#terms.whole_appends || this.#path === '/v1/feed' || event) return true;
    return decodeEvent(new Scanner(data)).endsAppend === true;
  }

  #decode({ event, data }: EventSourceMessage): Omit<Batch<E>, 'cursor'> {
    if (event) return { events: [], gaps: event === 'gap' ? [JSON.parse(data) as Gap] : [] };
    return this.#path === '/v1/feed' ? decodePage<Batch<E>>(data) : { events: [decodeEvent<E>(new Scanner(data))] };
  }

  async #batch(messages: EventSourceMessage[], cursor: string): Promise<Batch<E>> {
    const parts = messages.map(this.#decode.bind(this));
    const events = parts.flatMap((part) => part.events);
    const multiline = events.filter((event) =>
      [event.dataJson, event.metadataJson].some((json) => json?.includes('\n')),
    );
    await Promise.all(multiline.map(this.#restoreLineEnds.bind(this)));
    return { events, gaps: parts.flatMap((part) => part.gaps ?? []), cursor };
  }

  /** Server-sent events cannot carry a carriage return, so the exact text of such an event takes a read. */
  async #restoreLineEnds(event: StoredEvent<E>): Promise<void> {
    const { tenant, stream, version } = event;
    const path = `${streamPath(tenant, stream)}/events${query({ from: version, limit: 1 })}`;
    const body = await this.#cluster.text({ method: 'GET', path }).catch((error: unknown) => {
      // Read again, the feed has a gap in its place.
      throw error instanceof HawserError && error.code === 'erased'
        ? new HawserError('unavailable', error.message)
        : error;
    });
    const [exact] = decodePage<Batch>(body, tenant, stream).events;
    if (exact?.id !== event.id) throw new HawserError('unavailable', 'the log changed while it was being read');
    Object.assign(event, exact, { endsAppend: event.endsAppend });
  }
}
