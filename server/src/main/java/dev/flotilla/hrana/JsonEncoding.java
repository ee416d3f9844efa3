package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ABSENT;
import static dev.flotilla.hrana.JsonInput.ROOT;
import static dev.flotilla.hrana.JsonOutput.raw;

import dev.flotilla.hrana.JsonInput.Word;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;

/** Hrana as JSON, turned into protobuf and back with no tree between. */
public final class JsonEncoding implements Encoding {
  /** An edge may add this field to an answer. It never passes between nodes. */
  public static final int BASE_URL_FIELD = 15;

  private static final Word BATON = new Word("baton");
  private static final Word REQUESTS = new Word("requests");

  private static final byte[] BODY = raw("{'baton':");
  private static final byte[] BASE_URL = raw(",'base_url':");
  private static final byte[] RESULTS = raw(",'results':[");
  private static final byte[] OK = raw("{'type':'ok','response':");
  private static final byte[] ERROR = raw("{'type':'error'");

  /** What one thread reads and writes with, again and again. */
  private static final class Tools implements AutoCloseable {
    final JsonInput in = new JsonInput();
    final JsonRequests requests = new JsonRequests(in);
    final JsonOutput out = new JsonOutput();
    final JsonResults results = new JsonResults(out);
    final WireReader asked = new WireReader();
    final WireReader answered = new WireReader();
    final WireReader result = new WireReader();

    Tools writingTo(Output output) {
      out.open(output);
      return this;
    }

    @Override
    public void close() {
      out.close();
      results.close();
      asked.close();
      answered.close();
      result.close();
    }
  }

  private static final ThreadLocal<Tools> TOOLS = ThreadLocal.withInitial(Tools::new);

  @Override
  public String contentType() {
    return "application/json";
  }

  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public String readPipeline(Buffer body, Buffer requests) {
    Tools tools = TOOLS.get();
    try (JsonInput in = tools.in.open(body)) {
      int array = in.required(ROOT, REQUESTS);
      for (int each = in.first(array); each != ABSENT; each = in.next(array, each)) {
        int start = WireWriter.begin(requests, PipelineRequest.REQUESTS_FIELD_NUMBER);
        tools.requests.request(each, requests);
        WireWriter.end(requests, start);
      }
      Statements.checkCount(requests);
      return batonIn(in);
    }
  }

  @Override
  public String readCursor(Buffer body, Buffer requests) {
    Tools tools = TOOLS.get();
    try (JsonInput in = tools.in.open(body)) {
      int start = WireWriter.begin(requests, PipelineRequest.REQUESTS_FIELD_NUMBER);
      tools.requests.batchOf(ROOT, requests);
      WireWriter.end(requests, start);
      Statements.checkCount(requests);
      return batonIn(in);
    }
  }

  @Override
  public void writePipeline(Buffer requests, Buffer answer, Output output) {
    try (Tools tools = TOOLS.get().writingTo(output)) {
      JsonOutput out = beginBody(tools, answer).put(RESULTS);
      WireReader asked = tools.asked.open(requests);
      WireReader answered = tools.answered.rewind();
      for (int index = 0; answered.next(Answer.RESULTS_FIELD_NUMBER); index++) {
        asked.next(PipelineRequest.REQUESTS_FIELD_NUMBER);
        int steps = Statements.stepsIn(tools.result.enter(asked));
        tools.result.enter(answered).next();
        if (tools.result.field() == StreamResult.OK_FIELD_NUMBER) {
          out.element(index).put(OK);
          tools.results.response(tools.result, steps);
        } else {
          out.element(index).put(ERROR);
          tools.results.errorField(tools.result);
        }
        out.put('}');
      }
      out.put(']').put('}');
    }
  }

  @Override
  public void writeCursor(Buffer answer, Output output) {
    try (Tools tools = TOOLS.get().writingTo(output)) {
      beginBody(tools, answer).put('}').endLine();
      CursorEntries entries = new CursorEntries(EncodedResult.allIn(answer).getFirst());
      for (Buffer page = new Buffer(); entries.hasNext(); page.truncate(0)) {
        entries.addNext(page);
        tools.result.open(page).next();
        tools.results.entry(tools.result);
        tools.out.endLine();
      }
    }
  }

  @Override
  public ClientMessage readMessage(Buffer frame) {
    Tools tools = TOOLS.get();
    try (JsonInput in = tools.in.open(frame)) {
      return JsonMessages.read(in, tools.requests);
    }
  }

  @Override
  public Buffer writeMessage(ServerMessage message) {
    Buffer frame = new Buffer();
    try (Tools tools = TOOLS.get().writingTo(new Output(frame))) {
      JsonMessages.write(tools.out, tools.results, message);
    }
    return frame;
  }

  private static String batonIn(JsonInput in) {
    int baton = in.field(ROOT, BATON);
    return baton == ABSENT ? "" : in.string(baton);
  }

  private static JsonOutput beginBody(Tools tools, Buffer answer) {
    WireReader answered = tools.answered.open(answer);
    tools.out.put(BODY).stringOrNull(answered, Answer.BATON_FIELD_NUMBER);
    return tools.out.put(BASE_URL).stringOrNull(answered, BASE_URL_FIELD);
  }
}
