const QUOTE = 0x22;
const COMMA = 0x2c;
const COLON = 0x3a;
const BACKSLASH = 0x5c;
const SPACE = 0x20;

const opens = (code: number) => code === 0x5b || code === 0x7b;
const closes = (code: number) => code === 0x5d || code === 0x7d;

/** Walks a node's JSON and gives the exact text of its values, which JSON.parse cannot. */
export class Scanner {
  readonly #text: string;
  #at = 0;

  constructor(text: string) {
    this.#text = text;
  }

  /** Enters an array or an object, and calls `take` until that has consumed all that is in it. */
  each(take: () => void): void {
    if (!opens(this.#peek())) throw new SyntaxError('expected a JSON object or array');
    this.#at++;
    while (!closes(this.#peek())) take();
    this.#at++;
  }

  /** Consumes a string, which may be a field's name. */
  string(): string {
    return JSON.parse(this.value()) as string;
  }

  /** Consumes any value. */
  value(): string {
    this.#peek();
    const text = this.#text;
    const start = this.#at;
    for (let at = start, depth = 0; at < text.length; at++) {
      const code = text.charCodeAt(at);
      if (code === QUOTE) {
        at = this.#closingQuote(at);
      } else if (opens(code)) {
        depth++;
      } else if (closes(code) ? depth-- === 0 : depth === 0 && (code === COMMA || code === COLON || code <= SPACE)) {
        this.#at = at;
        return text.slice(start, at);
      }
    }
    throw new SyntaxError('the JSON ends too early');
  }

  /** Consumes the value of the field whose name was consumed last, with the white space around it. */
  padded(): string {
    const start = this.#text.indexOf(':', this.#at) + 1;
    this.value();
    while (this.#text.charCodeAt(this.#at) <= SPACE) this.#at++;
    return this.#text.slice(start, this.#at);
  }

  #closingQuote(opening: number): number {
    for (let at = this.#text.indexOf('"', opening + 1); at >= 0; at = this.#text.indexOf('"', at + 1)) {
      let backslashes = 0;
      while (this.#text.charCodeAt(at - backslashes - 1) === BACKSLASH) backslashes++;
      if (backslashes % 2 === 0) return at;
    }
    return this.#text.length;
  }

  /** Moves past blanks and separators. */
  #peek(): number {
    for (; ; this.#at++) {
      const code = this.#text.charCodeAt(this.#at);
      if (!(code <= SPACE || code === COMMA || code === COLON)) return code;
    }
  }
}
