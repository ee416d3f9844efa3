<!-- For `flotilla node` with a log file: at most five files of 16 MB. -->
<configuration>
  <appender name="file" class="ch.qos.logback.core.rolling.RollingFileAppender">
    <file>${file}</file>
    <rollingPolicy class="ch.qos.logback.core.rolling.FixedWindowRollingPolicy">
      <fileNamePattern>${file}.%i</fileNamePattern>
      <maxIndex>4</maxIndex>
    </rollingPolicy>
    <triggeringPolicy class="ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy">
      <maxFileSize>16MB</maxFileSize>
      <checkIncrement>1 second</checkIncrement>
    </triggeringPolicy>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="dev.flotilla.node.JsonLog"/>
    </encoder>
  </appender>
  <!-- A node's last words also go to standard error, in case the file's disk is the trouble. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%msg%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.flotilla.node.Halt">
    <appender-ref ref="stderr"/>
  </logger>
  <root level="${FLOTILLA_LOG_LEVEL:-INFO}">
    <appender-ref ref="file"/>
  </root>
</configuration>
