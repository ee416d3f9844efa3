import "./vectors/functions.js";
import "./vectors/indexes.js";
import "./vectors/transfers.js";
import "./vectors/stores.js";
