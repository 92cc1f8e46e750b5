import { HawserError, OtherHistoryError, OutcomeUnknownError, VersionConflictError } from './errors.js';
import type { Cluster } from './net/cluster.js';
import { problemOf } from './net/problems.js';
import type { EarlierTry } from './net/request.js';
import { streamPath, tenantPath } from './paths.js';

export interface Appended {
  /** The version of the append's last event. */
  version: number;
  /** Give it to a read, at any node, to see this append or something later. */
  token: string;
  /** Whether every event was there already. That can be the work of this call's own first try. */
  duplicate: boolean;
  /** How many of the events were not there yet. */
  written: number;
}

/** The history of its shard that an append's tries name. Each restore or recovery begins another, and refuses them. */
export interface Guard {
  history: number;
  /** Whether a refusal is final. Otherwise the append goes on in the history that it gives. */
  fixed?: boolean;
}

/** One stream's append, with its events encoded. */
export interface Item {
  stream: string;
  events: string[];
  expectedVersion: number | undefined;
  /** The same history for all of a batch. */
  guard?: Guard;
}

type Result = Appended & { status: number };

const fields = ({ events, expectedVersion }: Item) =>
  `${expectedVersion === undefined ? '' : `"expected_version":${expectedVersion},`}"events":[${events.join()}]`;

/** The body of a batch, or of an atomic append. */
export function bodyOf(items: Item[]): string {
  return `{"appends":[${items.map((item) => `{"stream":${JSON.stringify(item.stream)},${fields(item)}}`).join()}]}`;
}

export async function sendOne(cluster: Cluster, tenant: string, item: Item, earlier?: EarlierTry): Promise<Appended> {
  const began = earlier?.began ?? performance.now();
  try {
    return await sendInItsHistory(cluster, tenant, item, earlier);
  } catch (error) {
    const inDoubt = error instanceof OutcomeUnknownError;
    const refusal = inDoubt ? error.cause : error;
    if (!follows(item, refusal)) throw error;
    return sendOne(cluster, tenant, item, { began, inDoubt });
  }
}

/** Gives the item the history that a refusal names, if it may go on in that. */
function follows({ guard }: Item, refusal: unknown): boolean {
  if (!(refusal instanceof OtherHistoryError) || !guard || guard.fixed) return false;
  guard.history = refusal.history;
  return true;
}

function sendInItsHistory(cluster: Cluster, tenant: string, item: Item, earlier?: EarlierTry): Promise<Appended> {
  return cluster.json<Appended>({
    method: 'POST',
    path: `${streamPath(tenant, item.stream)}/events`,
    body: `{${fields(item)}}`,
    appendsTo: tenant,
    history: item.guard?.history,
    earlier,
    provesUnwritten: (refusal) =>
      refusal.code === 'id_conflict' ||
      (refusal instanceof VersionConflictError && (refusal.currentVersion ?? 0) > (item.expectedVersion ?? Infinity)),
  });
}

/**
 * Sends a batch, and returns each item's outcome. One that has not succeeded goes on as a call of its own, with the
 * batch's deadline, once those before it on its stream have. This fails only if the whole batch does.
 */
export async function sendBatch(
  cluster: Cluster,
  tenant: string,
  items: Item[],
  earlier?: EarlierTry,
): Promise<Promise<Appended>[]> {
  const began = earlier?.began ?? performance.now();
  const reply = await cluster.call({
    method: 'POST',
    path: `${tenantPath(tenant)}/batch`,
    body: bodyOf(items),
    appendsTo: tenant,
    history: items[0]?.guard?.history,
    earlier,
  });
  const { results } = JSON.parse(reply.body as string) as { results: (Result | undefined)[] };
  const open = new Map<string, Promise<Appended>>();
  const sendAgain = regrouping(cluster, tenant, { began, inDoubt: reply.inDoubt });
  return items.map((item, place) => {
    const result = results[place];
    if (result && result.status < 300) {
      const { version, token, duplicate, written } = result;
      return Promise.resolve({ version, token, duplicate, written });
    }
    const refusal = problemOf(result ?? {});
    const inDoubt = reply.inDoubt || !refusal || refusal.code === 'outcome_unknown';
    const before = open.get(item.stream);
    const outcome = before
      ? before.then(
          () => sendOne(cluster, tenant, item, { began, inDoubt }),
          (cause: unknown) => Promise.reject(skipped(cause, inDoubt)),
        )
      : follows(item, refusal)
        ? sendAgain(item)
        : sendOne(cluster, tenant, item, { began, inDoubt, refusal });
    open.set(item.stream, outcome);
    return outcome;
  });
}

/** Sends the items that it is given in one turn as one batch for each history. */
function regrouping(cluster: Cluster, tenant: string, earlier: EarlierTry): (item: Item) => Promise<Appended> {
  const batches = new Map<number | undefined, { items: Item[]; outcomes: Promise<Promise<Appended>[]> }>();
  return async (item) => {
    const items: Item[] = [];
    const batch = batches.get(item.guard?.history) ?? {
      items,
      outcomes: Promise.resolve().then(() => sendBatch(cluster, tenant, items, earlier)),
    };
    batches.set(item.guard?.history, batch);
    const place = batch.items.push(item) - 1;
    return (await batch.outcomes)[place] as Promise<Appended>;
  };
}

/** A version conflict does not: once the caller has stored those events anew, a late try finds a duplicate and goes on. */
function barsEveryTry(failure: unknown): boolean {
  return (
    failure instanceof HawserError &&
    (failure.code === 'skipped' ? barsEveryTry(failure.cause) : failure.code === 'id_conflict')
  );
}

function skipped(cause: unknown, inDoubt: boolean): HawserError {
  if (inDoubt && !barsEveryTry(cause))
    return cause instanceof OutcomeUnknownError ? cause : new OutcomeUnknownError(cause);
  return new HawserError(
    'skipped',
    'not written, because an earlier append to its stream in this batch did not succeed',
    {
      cause,
    },
  );
}
