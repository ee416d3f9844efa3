/** One statement of a script. */
export interface Sql {
  text: string;
  /** Its tokens, in lower case. There is at least one. */
  words: string[];
}

/** A comment, a literal, a quoted name, a word, or else one character, as SQLite reads them. */
const TOKEN =
  /--[^\n]*|\/\*[^]*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|[\w$\x80-\uffff]+|[^ \t\n\f\r]/g;

const TRIGGER = /^(?:explain (?:query plan )?)?create (?:temp |temporary )?trigger /;

/** A request takes one statement at a time, where D1 takes a script. */
export function split(script: string): Sql[] {
  const statements: Sql[] = [];
  let words: string[] = [];
  let start = 0;
  const finish = (end: number) => {
    if (words.length > 0) statements.push({ text: script.slice(start, end), words });
    words = [];
  };
  for (const { 0: token, index } of script.replace(/^\ufeff/, " ").matchAll(TOKEN)) {
    if (token === ";" && !isInTriggerBody(words)) {
      finish(index);
    } else if (!token.startsWith("--") && !token.startsWith("/*")) {
      start = words.length === 0 ? index : start;
      words.push(token.toLowerCase());
    }
  }
  finish(script.length);
  return statements;
}

function isInTriggerBody(words: string[]): boolean {
  const hasEnded = words.at(-2) === ";" && words.at(-1) === "end";
  return TRIGGER.test(words.slice(0, 7).join(" ")) && !hasEnded;
}
