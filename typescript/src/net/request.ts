import type { HawserError } from '../errors.js';

/** What a batch has already done for a call. */
export interface EarlierTry {
  began: number;
  /** Whether it may have written. */
  inDoubt: boolean;
  refusal?: HawserError | undefined;
}

export interface Request {
  /** Any but GET may write. */
  method: 'GET' | 'POST' | 'PUT' | 'DELETE';
  path: string;
  body?: string;
  /** The same for every try, so that only one of them is stored. */
  id?: string;
  /**
   * When it may be sent again while an earlier try may have had an effect. By default that is at any time, even
   * while that try is still under way.
   */
  repeat?: 'after-hanging-up' | 'never';
  /** Whether a refusal shows that no earlier try has written, or ever can. */
  provesUnwritten?: (refusal: HawserError) => boolean;
  /** The tenant whose leader, if one is known, can serve it without passing it on. */
  appendsTo?: string;
  /** The only history of its shard in which an append may be written. */
  history?: number | undefined;
  earlier?: EarlierTry | undefined;
  /** How long a healthy node may hold it. That is added to the deadline. */
  waitMs?: number;
  /** Whether it waits for events, and so must not take a connection from other calls. */
  polls?: boolean;
  /** Whether it asks for server-sent events. */
  endless?: boolean;
  signal?: AbortSignal | undefined;
}
