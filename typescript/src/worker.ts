import { count, guard, only, text } from './checks.js';
import { HawserError, isRetryable } from './errors.js';
import { decodePage, type EventShape, type StoredEvent } from './events.js';
import { boundsOf, FILTERS, FULL_PAGE, termsOf, type FeedFilter, type Gap } from './feed.js';
import { waitOut } from './loops.js';
import type { Cluster } from './net/cluster.js';
import type { Request } from './net/request.js';
import type { LoopOptions } from './options.js';
import { query } from './paths.js';

export interface WorkOptions extends FeedFilter, LoopOptions {
  /** Share this stream's feed, and not the tenant's. */
  stream?: string;
  /** Share the feed of all tenants. This tenant only keeps the group's position. */
  allTenants?: boolean;
  /** Where a new group begins. The default is the beginning. */
  start?: 'beginning' | 'end';
  /** The most events in a batch. Within it, batches are sized by how long the handler takes. The default is 1,000. */
  limit?: number;
  /** How long an event may wait for this worker before the others take over. The default is 4. */
  patienceSeconds?: number;
  /** Hears that the batch which was just handled was not saved, so that its events may come again. */
  onFenced?: () => unknown;
  /** Hears of removed events that the feed has passed over, before their batch is handled. */
  onGaps?: (gaps: Gap[]) => unknown;
}

export type Handler<E extends EventShape = EventShape> = (events: StoredEvent<E>[]) => unknown;

interface Turn<E extends EventShape> {
  events: StoredEvent<E>[];
  gaps?: Gap[];
  ticket: string;
  fenced: boolean;
  trouble: string | null;
}

const WAIT_SECONDS = 5;
/** What a shard that does not answer can add to the wait. */
const OVERTIME_MS = 10_000;

/** A ticket saves its batch when it is sent, so one is kept only once its handler has returned. */
export async function work<E extends EventShape>(
  cluster: Cluster,
  path: string,
  handle: Handler<E>,
  options: WorkOptions,
): Promise<void> {
  only(
    options,
    ...FILTERS,
    'stream',
    'allTenants',
    'start',
    'limit',
    'patienceSeconds',
    'signal',
    'onTrouble',
    'onFenced',
    'onGaps',
  );
  const { signal, start, limit = FULL_PAGE } = options;
  const scope = { stream: guard(options, 'stream', text), all_tenants: options.allTenants, ...boundsOf(options) };
  const terms = { ...scope, ...termsOf(options), start, limit, patience: guard(options, 'patienceSeconds', count) };
  let ticket: string | undefined;
  // The handler never sees an empty batch, so it would take that batch's verdict for the one before.
  let awaitsVerdict = false;
  const hear = async ({ fenced }: { fenced: boolean }) => {
    const isLost = awaitsVerdict && fenced;
    awaitsVerdict = false;
    if (isLost) await options.onFenced?.();
  };

  const post = (target: string, more?: Partial<Request>) =>
    cluster.call({
      method: 'POST',
      path: `${path}/${target}`,
      body: JSON.stringify({ ticket }),
      repeat: 'after-hanging-up',
      ...more,
    });
  const leave = async () => {
    if (!ticket) return;
    const { body } = await post(`leave${query(scope)}`);
    await hear(JSON.parse(body as string) as { fenced: boolean });
  };
  const next = async () => {
    // Joining neither waits nor is cut short, because a worker without a ticket cannot leave.
    const wait = ticket ? WAIT_SECONDS : 0;
    try {
      const { node, body } = await post(`next${query({ ...terms, wait })}`, {
        polls: true,
        waitMs: 1000 * wait + OVERTIME_MS,
        signal: ticket ? signal : undefined,
      });
      const turn = decodePage<Turn<E>>(body as string);
      if (turn.trouble !== null) node.avoid();
      return turn;
    } catch (error) {
      await waitOut(error, options);
      return undefined;
    }
  };

  try {
    while (!signal?.aborted) {
      const turn = await next();
      if (!turn) continue;
      await hear(turn);
      if (turn.trouble !== null) options.onTrouble?.(new HawserError('unavailable', turn.trouble));
      if (turn.gaps) await options.onGaps?.(turn.gaps);
      if (turn.events.length > 0) await handle(turn.events);
      ticket = turn.ticket;
      awaitsVerdict = turn.events.length > 0;
    }
  } catch (error) {
    // If this fails too, the others take over after the patience.
    await leave().catch(() => undefined);
    throw error;
  }
  await leave().catch((error: unknown) => {
    if (awaitsVerdict || !isRetryable(error)) throw error;
    options.onTrouble?.(error);
  });
}
