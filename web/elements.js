export const byId = id => document.getElementById(id);

export function make(tag, content, className = "", title = "") {
  const element = Object.assign(document.createElement(tag), {className, title});
  element.append(...[content].flat());
  return element;
}
